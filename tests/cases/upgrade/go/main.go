// go-upgrade SERVICE_URL STEP. Makes the transactions of the fixture that billing.py writes.
package main

import (
	"bytes"
	"context"
	"os"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
	"github.com/apache/pulsar-client-go/pulsar/log"
)

// So many scans are the first of their round, and so many the second.
const scansOfEachNumber = 8

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ever := context.Background()
	client := must(pulsar.NewClient(pulsar.ClientOptions{URL: os.Args[1], EnableTransaction: true, Logger: log.DefaultNopLogger()}))
	scans := must(client.Subscribe(pulsar.ConsumerOptions{
		Topic: "fleet/eu/truck-*", SubscriptionName: "billing", Type: pulsar.Shared, EnableBatchIndexAcknowledgment: true,
	}))
	var producers []pulsar.Producer
	for _, topic := range []string{"fleet/eu/invoices", "fleet/eu/truck-billed"} {
		producers = append(producers, must(client.CreateProducer(pulsar.ProducerOptions{Topic: topic, DisableBatching: true})))
	}
	send := func(text string, transaction pulsar.Transaction) {
		for _, producer := range producers {
			must(producer.Send(ever, &pulsar.ProducerMessage{Payload: []byte(text), Transaction: transaction}))
		}
	}
	bill := func(scan pulsar.Message, text string) pulsar.Transaction {
		transaction := must(client.NewTransaction(5 * time.Second))
		must(0, scans.AckWithTxn(scan, transaction))
		send(text, transaction)
		return transaction
	}
	for done := map[string]bool{}; len(done) < 2*scansOfEachNumber; {
		scan := must(scans.Receive(ever))
		label := bytes.Trim(scan.Payload(), "\x00>")
		switch {
		case os.Args[2] == "leave-open":
			if string(label) == "<truck-plain 0 2" {
				bill(scan, "undecided")
				send("behind", nil)
				return
			}
		case done[string(label)]:
		case bytes.HasSuffix(label, []byte(" 0")):
			must(0, bill(scan, "committed").Commit(ever))
			done[string(label)] = true
		case bytes.HasSuffix(label, []byte(" 1")):
			must(0, bill(scan, "aborted").Abort(ever))
			done[string(label)] = true
		}
	}
}
