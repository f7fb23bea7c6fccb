// go-feeds URL FEED TYPE: one instance of a service, as service.py is.
package main

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"log"
	"os"

	"github.com/apache/pulsar-client-go/pulsar"
	pulsarlog "github.com/apache/pulsar-client-go/pulsar/log"
)

func main() {
	client, err := pulsar.NewClient(pulsar.ClientOptions{URL: os.Args[1], Logger: pulsarlog.DefaultNopLogger()})
	if err != nil {
		log.Fatal(err)
	}
	consumer, err := client.Subscribe(pulsar.ConsumerOptions{
		Topic:                       os.Args[2],
		SubscriptionName:            "go",
		Type:                        map[string]pulsar.SubscriptionType{"Failover": pulsar.Failover, "Key_Shared": pulsar.KeyShared}[os.Args[3]],
		SubscriptionInitialPosition: pulsar.SubscriptionPositionEarliest,
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("subscribed")
	for message := range consumer.Chan() {
		label, _, _ := bytes.Cut(message.Payload(), []byte(" "))
		fmt.Println("got", string(label), message.ProducerName(), crc32.ChecksumIEEE(message.Payload()))
		// If this fails, the message comes again.
		_ = consumer.Ack(message)
	}
}
