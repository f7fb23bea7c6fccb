// What the scenarios share. Their messages are numbers, and a failed check panics.

package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
)

const patience = 90 * time.Second

var background = context.Background()

func check(holds bool, otherwise string, values ...any) {
	if !holds {
		panic(fmt.Sprintf(otherwise, values...))
	}
}

func succeed(err error) {
	check(err == nil, "%v", err)
}

func must[T any](value T, err error) T {
	succeed(err)
	return value
}

func eventually(what string, condition func() bool) {
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(5 * time.Millisecond) {
		check(time.Now().Before(deadline), "gave up waiting until %s", what)
	}
}

func freshTopic() string {
	return "persistent://public/default/" + rand.Text()
}

// subscribe starts at the earliest message, and gets a receipt for each ack.
func subscribe(client pulsar.Client, options pulsar.ConsumerOptions) pulsar.Consumer {
	options.SubscriptionName = "billing"
	options.SubscriptionInitialPosition = pulsar.SubscriptionPositionEarliest
	options.AckWithResponse = true
	return must(client.Subscribe(options))
}

func span(from, to int) (numbers []int) {
	for number := from; number < to; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}

func message(number int) *pulsar.ProducerMessage {
	return &pulsar.ProducerMessage{Payload: []byte(strconv.Itoa(number))}
}

func numberOf(message pulsar.Message) int {
	return must(strconv.Atoi(string(message.Payload())))
}

// publish sends the numbers without waiting in between, and returns their IDs.
func publish(producer pulsar.Producer, numbers ...int) []pulsar.MessageID {
	ids, outcomes := make([]pulsar.MessageID, len(numbers)), make(chan error, len(numbers))
	for index, number := range numbers {
		producer.SendAsync(background, message(number), func(id pulsar.MessageID, _ *pulsar.ProducerMessage, err error) {
			ids[index] = id
			outcomes <- err
		})
	}
	for range numbers {
		succeed(<-outcomes)
	}
	return ids
}

type source func(context.Context) (pulsar.Message, error)

func receive(next source) pulsar.Message {
	patient, cancel := context.WithTimeout(background, patience)
	defer cancel()
	return must(next(patient))
}

// expect checks that these numbers come next, in this order.
func expect(next source, numbers ...int) (messages []pulsar.Message) {
	for _, number := range numbers {
		got := receive(next)
		check(numberOf(got) == number, "expected %d but got %d", number, numberOf(got))
		messages = append(messages, got)
	}
	return messages
}
