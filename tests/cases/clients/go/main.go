// The cases that need the Go client: CASE SERVICE_URL. cases.py runs it, and causes the faults.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
	"github.com/apache/pulsar-client-go/pulsar/log"
)

const topic = "persistent://public/default/scans"

var control = os.Getenv("CONTROL") == "1"

func must[T any](value T, err error) T {
	if err != nil {
		fmt.Println("ERROR", err)
		os.Exit(1)
	}
	return value
}

func verdict(isCorrect bool, format string, figures ...any) {
	fmt.Printf(map[bool]string{true: "ok ", false: "BROKEN "}[isCorrect]+format+"\n", figures...)
	os.Exit(0)
}

func next(consumer pulsar.Consumer) (pulsar.Message, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return consumer.Receive(ctx)
}

// It takes 150 ms over each of its first 500 messages. Control: it takes no time.
func slowConsumer(client pulsar.Client) {
	small, large := 0, 0
	for life := 0; life < 2; life++ {
		consumer := must(client.Subscribe(pulsar.ConsumerOptions{
			Topic: topic, SubscriptionName: "billing", SubscriptionInitialPosition: pulsar.SubscriptionPositionEarliest,
		}))
		for message, _ := next(consumer); message != nil; message, _ = next(consumer) {
			if len(message.Payload()) > 100 {
				large++
			} else if small++; small <= 500 && !control {
				time.Sleep(150 * time.Millisecond)
			}
			consumer.Ack(message)
		}
		consumer.Close()
	}
	verdict(large > 0, "it and its successor got %d small messages and %d of 1 large", small, large)
}

// A consumer leaves the last message of each of 100 batches unacked. Its successor has a short queue, and waits for the
// receipt of each ack. Control: that queue is long.
func inheritsBegunBatches(client pulsar.Client) {
	options := pulsar.ConsumerOptions{
		Topic: topic, SubscriptionName: "billing", Type: pulsar.Shared, EnableBatchIndexAcknowledgment: true, AckWithResponse: true,
	}
	first := must(client.Subscribe(options))
	producer := must(client.CreateProducer(pulsar.ProducerOptions{Topic: topic, BatchingMaxMessages: 10, BatchingMaxPublishDelay: time.Hour}))
	for range 1000 {
		producer.SendAsync(context.Background(), &pulsar.ProducerMessage{Payload: []byte("scan")}, func(pulsar.MessageID, *pulsar.ProducerMessage, error) {})
	}
	must(0, producer.Flush())
	for range 1000 {
		if message := must(next(first)); message.ID().BatchIdx() != 9 {
			must(0, first.Ack(message))
		}
	}
	first.Close()
	if !control {
		options.ReceiverQueueSize = 10
	}
	second := must(client.Subscribe(options))
	time.Sleep(time.Second)
	for count := range 100 {
		if err := second.Ack(must(next(second))); err != nil {
			verdict(false, "after %d of 100 messages an ack failed: %v", count, err)
		}
	}
	verdict(true, "it acked all 100 messages")
}

// See through_breaks in cases.py.
func chunksThroughBreaks(client pulsar.Client) {
	var outcomes []string
	for _, isReader := range []bool{true, false} {
		var receive func(context.Context) (pulsar.Message, error)
		ack := func(pulsar.Message) error { return nil }
		options := pulsar.ReaderOptions{Topic: topic, StartMessageID: pulsar.EarliestMessageID(), ReceiverQueueSize: 2, StartMessageIDInclusive: true}
		if isReader {
			receive = must(client.CreateReader(options)).Next
		} else {
			consumer := must(client.Subscribe(pulsar.ConsumerOptions{
				Topic: topic, SubscriptionName: "billing", SubscriptionInitialPosition: pulsar.SubscriptionPositionEarliest, ReceiverQueueSize: 2,
			}))
			receive, ack = consumer.Receive, consumer.AckCumulative
		}
		large := func() pulsar.Message {
			ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
			defer cancel()
			for {
				message, err := receive(ctx)
				if err != nil {
					return nil
				}
				if ack(message); len(message.Payload()) == 4_000_000 {
					return message
				}
			}
		}
		ids, order := map[byte]pulsar.MessageID{}, []byte{}
		for ids[11] == nil {
			message := large()
			if message == nil {
				break
			}
			if number := message.Payload()[0]; ids[number] == nil {
				ids[number], order = message.ID(), append(order, number)
				fmt.Println("DO cut")
				fmt.Scanln()
			}
		}
		var message pulsar.Message
		if ids[5] != nil {
			again := must(client.CreateReader(options))
			must(0, again.Seek(ids[5]))
			receive, ack = again.Next, func(pulsar.Message) error { return nil }
			for message = large(); message != nil && message.Payload()[0] != 5; message = large() {
			}
		}
		outcomes = append(outcomes, fmt.Sprint(order, message != nil))
	}
	right := "[0 1 2 3 4 5 6 7 8 9 10 11] true"
	verdict(outcomes[0] == right && outcomes[1] == right, "they got, and found the sixth again: %v", outcomes)
}

func cause(action string) {
	fmt.Println("DO", action)
	fmt.Scanln()
}

// The consumer finds a new partition while storage is paused, so its subscribe times out. Control: nothing is paused.
func newPartitionTimesOut(pulsar.Client) {
	client := must(pulsar.NewClient(pulsar.ClientOptions{URL: os.Args[2], Logger: log.DefaultNopLogger(), OperationTimeout: 5 * time.Second}))
	consumer := must(client.Subscribe(pulsar.ConsumerOptions{Topic: topic, SubscriptionName: "billing", AutoDiscoveryPeriod: 10 * time.Second}))
	cause("grow")
	if !control {
		cause("pause")
	}
	cause("publish")
	for range 3 {
		if message, _ := next(consumer); message != nil {
			verdict(true, "the old partition's message came")
		}
	}
	verdict(false, "the old partition's message did not come in 30 s")
}

// See go_partitions_fall in ../../metadata/catalogue.py.
func partitionsFall(client pulsar.Client) {
	var counts []int
	for _, action := range []string{"grow", "end-etcd"} {
		cause(action)
		for range 8 {
			partitions, _ := client.TopicPartitions(topic)
			counts = append(counts, len(partitions))
		}
	}
	verdict(slices.Min(counts) == 4, "after the growth to 4 it counted %v, and then without etcd %v", counts[:8], counts[8:])
}

func main() {
	client := must(pulsar.NewClient(pulsar.ClientOptions{URL: os.Args[2], Logger: log.DefaultNopLogger()}))
	map[string]func(pulsar.Client){
		"slow-consumer": slowConsumer, "chunks-through-breaks": chunksThroughBreaks, "new-partition-times-out": newPartitionTimesOut,
		"partitions-fall": partitionsFall, "inherits-begun-batches": inheritsBegunBatches,
	}[os.Args[1]](client)
}
