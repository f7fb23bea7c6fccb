package main

import (
	"bufio"
	"context"
	"os"
	"sync"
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

// slowLog holds the client up once, between the answer to a subscribe and the moment at which it listens for that consumer.
type slowLog struct {
	log.Logger
	once *sync.Once
}

func (l slowLog) SubLogger(log.Fields) log.Logger { return l }

func (l slowLog) Info(words ...any) {
	if len(words) == 1 && words[0] == "Connected consumer" {
		l.once.Do(func() { cause("unload") })
	}
}

func cause(action string) {
	say("DO", action)
	_, _ = bufio.NewReader(os.Stdin).ReadString('\n')
}

// listenLate has its topic unloaded just after its subscribe is answered, and then waits for a message.
func listenLate(url, topic string) error {
	client, err := pulsar.NewClient(pulsar.ClientOptions{URL: url, Logger: slowLog{log.DefaultNopLogger(), new(sync.Once)}})
	if err != nil {
		return err
	}
	consumer, err := client.Subscribe(pulsar.ConsumerOptions{Topic: topic, SubscriptionName: "billing"})
	if err != nil {
		return err
	}
	cause("publish")
	select {
	case <-consumer.Chan():
		say("ok", "the message came")
	case <-time.After(30 * time.Second):
		say("BROKEN", "the message did not come in 30 s")
	}
	return nil
}
