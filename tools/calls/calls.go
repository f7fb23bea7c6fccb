// calls SERVICE_URL ADMIN_URL ROUNDS: prints each ordinary call of Go's client, and the milliseconds that it took.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
	"github.com/apache/pulsar-client-go/pulsar/log"
)

const topic, messages = "calls-go", 1006

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expect(receive func(context.Context) (pulsar.Message, error), first, end int) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for number := first; number < end; number++ {
		if got := string(must(receive(ctx)).Payload()); got != strconv.Itoa(number) {
			panic(fmt.Sprintf("%s came in place of %d", got, number))
		}
	}
}

func timed(call string, work func()) {
	began := time.Now()
	work()
	fmt.Printf("%s\t%f\n", call, time.Since(began).Seconds()*1000)
}

func fill(client pulsar.Client, topic string, count int) (producer pulsar.Producer, ids []pulsar.MessageID) {
	producer = must(client.CreateProducer(pulsar.ProducerOptions{Topic: topic, DisableBatching: true}))
	for number := range count {
		ids = append(ids, must(producer.Send(context.Background(), &pulsar.ProducerMessage{Payload: []byte(strconv.Itoa(number))})))
	}
	return producer, ids
}

func main() {
	client := must(pulsar.NewClient(pulsar.ClientOptions{URL: os.Args[1], Logger: log.DefaultNopLogger()}))
	before := time.Now().Add(-time.Minute)
	producer, ids := fill(client, topic, messages)
	for round := range must(strconv.Atoi(os.Args[3])) {
		producer.Close()
		timed("open a producer, and send", func() { producer, _ = fill(client, topic+"-out", 1) })

		var consumer pulsar.Consumer
		options := pulsar.ConsumerOptions{Topic: topic, SubscriptionName: fmt.Sprint("s", round), SubscriptionInitialPosition: pulsar.SubscriptionPositionEarliest, StartMessageIDInclusive: true}
		timed("subscribe", func() { consumer = must(client.Subscribe(options)); expect(consumer.Receive, 0, 1) })
		timed("read 1,000", func() { expect(consumer.Receive, 1, 1001) })
		timed("seek to a time", func() { must(0, consumer.SeekByTime(before)); expect(consumer.Receive, 0, 1) })
		expect(consumer.Receive, 1, messages)
		timed("seek to an ID", func() { must(0, consumer.Seek(ids[5])); expect(consumer.Receive, 5, 6) })
		timed("read 1,000 after that seek", func() { expect(consumer.Receive, 6, messages) })
		consumer.Close()

		var reader pulsar.Reader
		timed("open a reader, and read 20", func() {
			reader = must(client.CreateReader(pulsar.ReaderOptions{Topic: topic, StartMessageID: pulsar.EarliestMessageID()}))
			expect(reader.Next, 0, 20)
		})
		reader.Close()
	}
}
