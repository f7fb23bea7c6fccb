package main

import (
	"bufio"
	"context"
	"os"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
	"github.com/apache/pulsar-client-go/pulsar/log"
)

// ackOutOfTurn acks the second of two messages, and is then busy until a line comes. It is here because only this
// program is also built with older releases.
func ackOutOfTurn(url, topic string) error {
	client, err := pulsar.NewClient(pulsar.ClientOptions{URL: url, Logger: log.DefaultNopLogger()})
	if err != nil {
		return err
	}
	consumer, err := client.Subscribe(pulsar.ConsumerOptions{
		Topic: topic, SubscriptionName: "billing", Type: pulsar.Shared, SubscriptionInitialPosition: pulsar.SubscriptionPositionEarliest,
		MessageChannel:     make(chan pulsar.ConsumerMessage),
		AckGroupingOptions: &pulsar.AckGroupingOptions{MaxSize: 1000, MaxTime: time.Minute},
	})
	if err != nil {
		return err
	}
	var message pulsar.Message
	for count := 0; count < 2; count++ {
		if message, err = consumer.Receive(context.Background()); err != nil {
			return err
		}
	}
	if err = consumer.Ack(message); err != nil {
		return err
	}
	say("ready")
	_, err = bufio.NewReader(os.Stdin).ReadString('\n')
	return err
}
