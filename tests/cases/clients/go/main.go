// The cases that need the Go client: CASE SERVICE_URL. cases.py runs it, and causes the faults.
package main

import (
	"context"
	"fmt"
	"os"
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

func main() {
	client := must(pulsar.NewClient(pulsar.ClientOptions{URL: os.Args[2], Logger: log.DefaultNopLogger()}))
	map[string]func(pulsar.Client){"slow-consumer": slowConsumer}[os.Args[1]](client)
}
