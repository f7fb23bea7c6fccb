// go-backup SERVICE_URL TOPIC SUBSCRIPTION. Prints the ID and text of what is unacked, up to a message that begins with "end".
package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/apache/pulsar-client-go/pulsar"
	"github.com/apache/pulsar-client-go/pulsar/log"
)

func main() {
	client := must(pulsar.NewClient(pulsar.ClientOptions{URL: os.Args[1], Logger: log.DefaultNopLogger()}))
	consumer := must(client.Subscribe(pulsar.ConsumerOptions{
		Topic: os.Args[2], SubscriptionName: os.Args[3], SubscriptionInitialPosition: pulsar.SubscriptionPositionEarliest,
	}))
	for message := range consumer.Chan() {
		if strings.HasPrefix(string(message.Payload()), "end") {
			return
		}
		fmt.Printf("%d:%d %s\n", message.ID().LedgerID(), message.ID().EntryID(), message.Payload())
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
