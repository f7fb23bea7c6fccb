// One scenario for each exported method. To show that something does not come, each checks what comes next.

package main

import (
	"bytes"
	"crypto/rand"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
)

type Features struct{ client pulsar.Client }

func (f Features) producer(options pulsar.ProducerOptions) pulsar.Producer {
	return must(f.client.CreateProducer(options))
}

func (f Features) exclusive(topic string) pulsar.Consumer {
	return subscribe(f.client, pulsar.ConsumerOptions{Topic: topic, EnableBatchIndexAcknowledgment: true})
}

func (f Features) CompressedBatchesArriveInOrder() {
	for _, compression := range []pulsar.CompressionType{pulsar.NoCompression, pulsar.LZ4, pulsar.ZLib, pulsar.ZSTD} {
		topic := freshTopic()
		publish(f.producer(pulsar.ProducerOptions{Topic: topic, CompressionType: compression}), span(0, 100)...)
		expect(f.exclusive(topic).Receive, span(0, 100)...)
	}
}

func (f Features) ProducersComeAndGo() {
	topic := freshTopic()
	for number := range 10 {
		producer := f.producer(pulsar.ProducerOptions{Topic: topic, Name: "crane"})
		check(producer.LastSequenceID() == -1, "the name of a closed producer is remembered")
		publish(producer, number)
		producer.Close()
	}
	expect(f.exclusive(topic).Receive, span(0, 10)...)
}

func (f Features) BatchIndexAcksLeaveTheirHoles() {
	topic := freshTopic()
	producer, consumer := f.producer(pulsar.ProducerOptions{Topic: topic}), f.exclusive(topic)
	publish(producer, span(0, 6)...)
	messages := expect(consumer.Receive, span(0, 6)...)
	for _, index := range []int{0, 2, 4} {
		succeed(consumer.Ack(messages[index]))
	}
	consumer.Close()
	publish(producer, 6)
	expect(f.exclusive(topic).Receive, 1, 3, 5, 6)
}

func (f Features) AReaderStartsAndSeeksWhereItAsks() {
	topic := freshTopic()
	ids := publish(f.producer(pulsar.ProducerOptions{Topic: topic, DisableBatching: true}), span(0, 10)...)
	reader := must(f.client.CreateReader(pulsar.ReaderOptions{Topic: topic, StartMessageID: ids[4]}))
	expect(reader.Next, span(5, 10)...)
	check(!reader.HasNext(), "a message is offered past the end")

	consumer := f.exclusive(topic)
	succeed(consumer.AckCumulative(expect(consumer.Receive, span(0, 10)...)[9]))
	succeed(consumer.SeekByTime(time.UnixMilli(1)))
	expect(consumer.Receive, span(0, 10)...)
}

func (f Features) ARestartedProducerIsNotTakenForADuplicate() {
	topic := freshTopic()
	for first := 0; first < 30; first += 10 {
		producer := f.producer(pulsar.ProducerOptions{Topic: topic, Name: "crane"})
		publish(producer, span(first, first+10)...)
		producer.Close()
	}
	expect(f.exclusive(topic).Receive, span(0, 30)...)
}

// A delayed message overtakes the open batch, and goroutines overtake each other.
func (f Features) AnOvertakenSendIsNotTakenForADuplicate() {
	for _, unbatched := range []bool{false, true} {
		topic := freshTopic()
		producer := f.producer(pulsar.ProducerOptions{Topic: topic, DisableBatching: unbatched})
		var sent sync.WaitGroup
		for number := range 2000 {
			sent.Add(1)
			next := message(number)
			if number%10 == 0 {
				next.DeliverAfter = time.Millisecond
			}
			go producer.SendAsync(background, next, func(id pulsar.MessageID, _ *pulsar.ProducerMessage, err error) {
				succeed(err)
				check(id.EntryID() >= 0, "message %d was called a duplicate", number)
				sent.Done()
			})
		}
		sent.Wait()
	}
}

func (f Features) NegativeAcksEndInTheDeadLetterTopic() {
	topic, dead := freshTopic(), freshTopic()
	policy := &pulsar.DLQPolicy{MaxDeliveries: 3, DeadLetterTopic: dead}
	consumer := subscribe(f.client, pulsar.ConsumerOptions{Topic: topic, Type: pulsar.Shared, DLQ: policy, NackRedeliveryDelay: 10 * time.Millisecond})
	publish(f.producer(pulsar.ProducerOptions{Topic: topic}), 7)
	for redeliveries := range policy.MaxDeliveries {
		got := expect(consumer.Receive, 7)[0]
		check(got.RedeliveryCount() == redeliveries, "redelivery %d is counted as %d", redeliveries, got.RedeliveryCount())
		consumer.Nack(got)
	}
	expect(f.exclusive(dead).Receive, 7)
}

func (f Features) ARetriedMessageComesBackThroughTheRetryTopic() {
	topic, retry := freshTopic(), freshTopic()
	policy := &pulsar.DLQPolicy{MaxDeliveries: 3, RetryLetterTopic: retry, DeadLetterTopic: freshTopic()}
	consumer := subscribe(f.client, pulsar.ConsumerOptions{Topic: topic, Type: pulsar.Shared, DLQ: policy, RetryEnable: true})
	publish(f.producer(pulsar.ProducerOptions{Topic: topic}), 7)
	consumer.ReconsumeLater(expect(consumer.Receive, 7)[0], 100*time.Millisecond)
	check(expect(consumer.Receive, 7)[0].Topic() == retry, "it did not come from the retry topic")
}

func (f Features) ADelayedMessageIsNeverEarly() {
	topic, delayed := freshTopic(), message(7)
	consumer := subscribe(f.client, pulsar.ConsumerOptions{Topic: topic, Type: pulsar.Shared})
	delayed.DeliverAt = time.Now().Add(1500 * time.Millisecond).Truncate(time.Millisecond)
	must(f.producer(pulsar.ProducerOptions{Topic: topic}).Send(background, delayed))
	expect(consumer.Receive, 7)
	check(!time.Now().Before(delayed.DeliverAt), "it came early")
}

func (f Features) AChunkedMessageArrivesWhole() {
	topic, payload := freshTopic(), make([]byte, 12_000_000)
	must(rand.Read(payload))
	producer := f.producer(pulsar.ProducerOptions{Topic: topic, EnableChunking: true, DisableBatching: true})
	must(producer.Send(background, &pulsar.ProducerMessage{Payload: payload}))
	check(bytes.Equal(receive(f.exclusive(topic).Receive).Payload(), payload), "the payload changed")
}

func (f Features) AnExclusiveProducerKeepsOthersOut() {
	options := pulsar.ProducerOptions{Topic: freshTopic(), ProducerAccessMode: pulsar.ProducerAccessModeExclusive}
	holder := f.producer(options)
	_, err := f.client.CreateProducer(options)
	check(err != nil && strings.Contains(err.Error(), "ProducerFenced"), "the second got %v", err)
	publish(holder, 0)
}

func (f Features) APatternFindsItsTopics() {
	prefix := freshTopic()
	for number, suffix := range []string{"_other", "-a", "-b"} {
		publish(f.producer(pulsar.ProducerOptions{Topic: prefix + suffix}), 1<<number)
	}
	consumer := subscribe(f.client, pulsar.ConsumerOptions{TopicsPattern: prefix + "-.*"})
	check(numberOf(receive(consumer.Receive))+numberOf(receive(consumer.Receive)) == 2+4, "the wrong topics matched")
}

func (f Features) TypedMessagesArriveAndAnIncompatibleSchemaIsRefused() {
	type ship struct {
		Name string `avro:"name" json:"name"`
	}
	record := func(field string) string { return `{"type": "record", "name": "Ship", "fields": [` + field + `]}` }
	named, weighed := record(`{"name": "name", "type": "string"}`), record(`{"name": "tonnage", "type": "int"}`)
	for _, schemas := range [][2]pulsar.Schema{
		{pulsar.NewAvroSchema(named, nil), pulsar.NewAvroSchema(weighed, nil)},
		{pulsar.NewJSONSchema(named, nil), pulsar.NewJSONSchema(weighed, nil)},
	} {
		topic, got := freshTopic(), ship{}
		producer := f.producer(pulsar.ProducerOptions{Topic: topic, Schema: schemas[0]})
		must(producer.Send(background, &pulsar.ProducerMessage{Value: ship{"Ada"}}))
		consumer := subscribe(f.client, pulsar.ConsumerOptions{Topic: topic, Schema: schemas[0]})
		succeed(receive(consumer.Receive).GetSchemaValue(&got))
		check(got.Name == "Ada", "got %v", got)
		_, err := f.client.CreateProducer(pulsar.ProducerOptions{Topic: topic, Schema: schemas[1]})
		check(err != nil && strings.Contains(err.Error(), "IncompatibleSchema"), "the change got %v", err)
	}
}

func (f Features) APartitionedTopicSpreadsItsMessages() {
	const topic = "three-partitions"
	publish(f.producer(pulsar.ProducerOptions{Topic: topic, DisableBatching: true}), span(0, 30)...)
	consumer, numbers, partitions := f.exclusive(topic), map[int]bool{}, map[string]bool{}
	for range 30 {
		got := receive(consumer.Receive)
		numbers[numberOf(got)], partitions[got.Topic()] = true, true
	}
	check(len(numbers) == 30 && len(partitions) == 3, "got %v from %v", numbers, partitions)
}

func (f Features) TheSchemaOfPlainBytesNeedsNoVersion() {
	topic, got := freshTopic(), []byte{}
	producer := f.producer(pulsar.ProducerOptions{Topic: topic, Schema: pulsar.NewBytesSchema(nil)})
	must(producer.Send(background, &pulsar.ProducerMessage{Value: []byte("Ada")}))
	consumer := subscribe(f.client, pulsar.ConsumerOptions{Topic: topic, Schema: pulsar.NewBytesSchema(nil)})
	succeed(receive(consumer.Receive).GetSchemaValue(&got))
	check(string(got) == "Ada", "got %v", got)
}

func (f Features) EachKeyStaysWithOneConsumer() {
	topic, inbox := freshTopic(), make(chan pulsar.ConsumerMessage, 60)
	for range 2 {
		subscribe(f.client, pulsar.ConsumerOptions{Topic: topic, Type: pulsar.KeyShared, MessageChannel: inbox})
	}
	producer := f.producer(pulsar.ProducerOptions{Topic: topic, DisableBatching: true})
	for number := range 60 {
		must(producer.Send(background, &pulsar.ProducerMessage{Key: strconv.Itoa(number % 20)}))
	}
	pairs, names := map[[2]string]bool{}, map[string]bool{}
	for range 60 {
		got := <-inbox
		pairs[[2]string{got.Key(), got.Consumer.Name()}], names[got.Consumer.Name()] = true, true
	}
	check(len(pairs) == 20 && len(names) == 2, "the keys went to %v", pairs)
}
