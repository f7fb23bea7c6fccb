package main

// The acks that Go's client does not send as its application has asked.

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
)

var isControl = os.Getenv("CONTROL") == "1"

func worker(acksByIndex bool) pulsar.Consumer {
	return must(client.Subscribe(pulsar.ConsumerOptions{
		Topic: "scans", SubscriptionName: "billing", AckWithResponse: true, EnableBatchIndexAcknowledgment: acksByIndex,
		SubscriptionInitialPosition: pulsar.SubscriptionPositionEarliest,
	}))
}

// In the control it has no chunks.
func publishLarge() {
	options := pulsar.ProducerOptions{Topic: "scans", DisableBatching: true, EnableChunking: !isControl, ChunkMaxMessageSize: 1000}
	must(must(client.CreateProducer(options)).Send(ever, message(strings.Repeat("a", 3000), nil)))
}

// The first letter of what a new consumer begins with, which is "end" if all is acked.
func firstUnacked() []string {
	must(must(client.CreateProducer(pulsar.ProducerOptions{Topic: "scans"})).Send(ever, message("end", nil)))
	return []string{"next is " + string(must(worker(true).Receive(ever)).Payload()[:1])}
}

func withoutIndexes() {
	producer := must(client.CreateProducer(pulsar.ProducerOptions{Topic: "scans", BatchingMaxPublishDelay: time.Hour}))
	for _, text := range []string{"a", "b"} {
		producer.SendAsync(ever, message(text, nil), func(pulsar.MessageID, *pulsar.ProducerMessage, error) {})
	}
	succeed(producer.FlushWithCtx(ever))
	consumer, transaction := worker(isControl), begin()
	succeed(consumer.AckWithTxn(must(consumer.Receive(ever)), transaction))
	succeed(transaction.Abort(ever))
	succeed(consumer.Ack(must(consumer.Receive(ever))))
	consumer.Close()
	verdict(firstUnacked(), "next is a")
}

// The client marks a message as acked before it finds that the transaction has ended, and tells no broker of either.
// In the control the transaction ends after the ack.
func beforeAnyAnnouncement() {
	producer := must(client.CreateProducer(pulsar.ProducerOptions{Topic: "scans", BatchingMaxPublishDelay: time.Hour}))
	for _, text := range []string{"a", "b"} {
		producer.SendAsync(ever, message(text, nil), func(pulsar.MessageID, *pulsar.ProducerMessage, error) {})
	}
	succeed(producer.FlushWithCtx(ever))
	consumer, transaction := worker(true), begin()
	if !isControl {
		succeed(transaction.Abort(ever))
	}
	if consumer.AckWithTxn(must(consumer.Receive(ever)), transaction) == nil {
		succeed(transaction.Abort(ever))
	}
	consumer.Ack(must(consumer.Receive(ever)))
	consumer.Close()
	verdict(firstUnacked(), "next is a")
}

func chunksTwice() {
	publishLarge()
	consumer := worker(true)
	scan := must(consumer.Receive(ever))
	succeed(consumer.AckWithTxn(scan, begin()))
	verdict([]string{fmt.Sprint("conflict ", consumer.AckWithTxn(scan, begin()) != nil)}, "conflict true")
}

func chunksWithoutABroker() {
	publishLarge()
	consumer := worker(true)
	scan := must(consumer.Receive(ever))
	fmt.Println("DO stop")
	fmt.Scanln()
	// An ack that awaits its receipt also awaits the reconnection, without a time limit.
	time.AfterFunc(20*time.Second, func() {
		fmt.Println("ok the ack still waits")
		os.Exit(0)
	})
	verdict([]string{fmt.Sprint("failure ", consumer.Ack(scan) != nil)}, "failure true")
}
