// go-transactions CASE SERVICE_URL. Go's part of the cases of transactions.
package main

import (
	"context"
	"fmt"
	"math/rand"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
	"github.com/apache/pulsar-client-go/pulsar/log"
)

var (
	client pulsar.Client
	ever   = context.Background()
)

func main() {
	client = must(pulsar.NewClient(pulsar.ClientOptions{
		URL: os.Args[2], EnableTransaction: true, KeepAliveInterval: 3 * time.Second, Logger: log.DefaultNopLogger(),
	}))
	map[string]func(){
		"work": work, "aborted": aborted, "plain-after-commit": plainAfterCommit, "mixed-batch": mixedBatch, "batch-acks": batchAcks,
		"conflict": conflict, "allowed-again": allowedAgain, "ack-after-abort": ackAfterAbort, "plain-behind-a-label": plainBehindALabel, "mixed-acks": mixedAcks,
		"joins-plain-batch": func() { joinsPlainBatch(0) }, "joins-patient-batch": func() { joinsPlainBatch(-1) },
		"before-any-announcement": beforeAnyAnnouncement, "without-indexes": withoutIndexes, "chunks-twice": chunksTwice, "chunks-without-a-broker": chunksWithoutABroker,
	}[os.Args[1]]()
}

func must[T any](value T, err error) T {
	succeed(err)
	return value
}

func succeed(err error) {
	if err != nil {
		panic(err)
	}
}

func verdict(seen []string, expected ...string) {
	fmt.Println(map[bool]string{true: "ok", false: "BROKEN"}[slices.Equal(seen, expected)], seen)
}

func begin() pulsar.Transaction {
	return must(client.NewTransaction(time.Hour))
}

func message(text string, transaction pulsar.Transaction) *pulsar.ProducerMessage {
	return &pulsar.ProducerMessage{Payload: []byte(text), Transaction: transaction}
}

// All that a reader gets, up to a plain message that is published now.
func invoices() (seen []string) {
	must(must(client.CreateProducer(pulsar.ProducerOptions{Topic: "invoices"})).Send(ever, message("end", nil)))
	reader := must(client.CreateReader(pulsar.ReaderOptions{Topic: "invoices", StartMessageID: pulsar.EarliestMessageID()}))
	patience, cancel := context.WithTimeout(ever, time.Minute)
	defer cancel()
	for !slices.Contains(seen, "end") {
		seen = append(seen, string(must(reader.Next(patience)).Payload()))
	}
	return seen
}

// Bills until it is killed.
func work() {
	scans := must(client.Subscribe(pulsar.ConsumerOptions{
		Topic: "scans", SubscriptionName: "billing", Type: pulsar.Shared, NackRedeliveryDelay: 200 * time.Millisecond,
	}))
	producer := must(client.CreateProducer(pulsar.ProducerOptions{Topic: "invoices", DisableBatching: true}))
	for range 16 {
		go func() {
			for {
				taken := []pulsar.Message{must(scans.Receive(ever))}
				for more := true; more && len(taken) < 10; {
					select {
					case next := <-scans.Chan():
						taken = append(taken, next.Message)
					default:
						more = false
					}
				}
				if bill(taken, scans, producer) != nil {
					for _, scan := range taken {
						scans.Nack(scan)
					}
				}
			}
		}()
	}
	select {}
}

func bill(taken []pulsar.Message, scans pulsar.Consumer, producer pulsar.Producer) error {
	transaction, err := client.NewTransaction(5 * time.Second)
	if err != nil {
		return err
	}
	defer transaction.Abort(ever)
	for _, scan := range taken {
		if err := scans.AckWithTxn(scan, transaction); err != nil {
			return err
		}
	}
	receipts := make(chan error, len(taken))
	for _, scan := range taken {
		producer.SendAsync(ever, message(string(scan.Payload()), transaction), func(_ pulsar.MessageID, _ *pulsar.ProducerMessage, err error) {
			receipts <- err
		})
	}
	for range taken {
		if err := <-receipts; err != nil {
			return err
		}
	}
	if rand.Intn(100) == 0 {
		return nil
	}
	return transaction.Commit(ever)
}

func aborted() {
	producer := must(client.CreateProducer(pulsar.ProducerOptions{Topic: "invoices", DisableBatching: true}))
	first, second := begin(), begin()
	must(producer.Send(ever, message("aborted", first)))
	must(producer.Send(ever, message("committed", second)))
	succeed(first.Abort(ever))
	succeed(second.Commit(ever))
	verdict(invoices(), "committed", "end")
}

// What became of a send. Only a failure that names its remedy counts as a refusal.
func outcome(_ pulsar.MessageID, err error) string {
	if err == nil {
		return "stored"
	} else if strings.Contains(err.Error(), "DisableBatching") {
		return "refused"
	}
	return err.Error()
}

// A producer that batches leaves a transaction's label on its later batches, so the abort would lose the plain message.
func plainBehindALabel() {
	options := pulsar.ProducerOptions{Topic: "invoices", SendTimeout: -1, DisableBatching: isControl}
	producer, transaction := must(client.CreateProducer(options)), begin()
	producer.Send(ever, message("aborted", transaction))
	plain := outcome(producer.Send(ever, message("plain", nil)))
	// The client may not abort a transaction in which a send has failed.
	fmt.Println("DO abort")
	fmt.Scanln()
	if plain == "refused" {
		options.DisableBatching = true
		must(must(client.CreateProducer(options)).Send(ever, message("plain", nil)))
	}
	verdict(invoices(), "plain", "end")
}

// This producer has said that it mixes nothing, and so may keep its batches of one.
func plainAfterCommit() {
	options := pulsar.ProducerOptions{Topic: "invoices", Properties: map[string]string{"unmixed-batches": "true"}}
	producer, transaction := must(client.CreateProducer(options)), begin()
	must(producer.Send(ever, message("committed", transaction)))
	succeed(transaction.Commit(ever))
	must(producer.Send(ever, message("plain", nil)))
	verdict(invoices(), "committed", "plain", "end")
}

// The client names a transaction only for a batch's first message.
func joinsPlainBatch(timeout time.Duration) {
	options := pulsar.ProducerOptions{Topic: "invoices", BatchingMaxPublishDelay: time.Hour, SendTimeout: timeout, DisableBatching: os.Getenv("CONTROL") != ""}
	producer, transaction := must(client.CreateProducer(options)), begin()
	for _, each := range []*pulsar.ProducerMessage{message("plain", nil), message("aborted", transaction)} {
		producer.SendAsync(ever, each, func(pulsar.MessageID, *pulsar.ProducerMessage, error) {})
	}
	if err := producer.FlushWithCtx(ever); err == nil {
		succeed(transaction.Abort(ever))
	} else if strings.Contains(err.Error(), "DisableBatching") {
		// The client will not abort a transaction in which a send has failed.
		fmt.Println("DO abort")
		fmt.Scanln()
		must(producer.Send(ever, message("plain", nil)))
	}
	// The producer goes on, with its batches of one.
	producer.SendAsync(ever, message("later", nil), func(pulsar.MessageID, *pulsar.ProducerMessage, error) {})
	succeed(producer.FlushWithCtx(ever))
	verdict(invoices(), "plain", "later", "end")
}

// Two transactions in one batch, and then a plain message after an abort. Each must fail, since it would be lost.
func mixedBatch() {
	options := pulsar.ProducerOptions{Topic: "invoices", BatchingMaxPublishDelay: time.Hour, SendTimeout: 2 * time.Second}
	producer, first, second := must(client.CreateProducer(options)), begin(), begin()
	receipts := make(chan string, 3)
	send := func(transactions ...pulsar.Transaction) {
		for _, transaction := range transactions {
			producer.SendAsync(ever, message("lost", transaction), func(_ pulsar.MessageID, _ *pulsar.ProducerMessage, err error) {
				receipts <- map[bool]string{true: "stored", false: "failed"}[err == nil]
			})
		}
		producer.FlushWithCtx(ever)
	}
	send(first, second)
	seen := []string{<-receipts, <-receipts}
	// The client will not abort a transaction in which a send has failed.
	fmt.Println("DO abort")
	fmt.Scanln()
	send(nil)
	verdict(append(append(seen, <-receipts), invoices()...), "failed", "failed", "failed", "end")
}

// An ack must never commit a message of its batch whose own transaction was aborted.
func batchAcks() {
	producer := must(client.CreateProducer(pulsar.ProducerOptions{Topic: "scans", BatchingMaxPublishDelay: time.Hour}))
	for _, text := range []string{"a", "b", "c"} {
		producer.SendAsync(ever, message(text, nil), func(pulsar.MessageID, *pulsar.ProducerMessage, error) {})
	}
	succeed(producer.FlushWithCtx(ever))
	var seen []string
	for index, plan := range []struct {
		byIndex bool
		aborted string
	}{{true, ""}, {true, "b"}, {false, "b"}} {
		consumer := must(client.Subscribe(pulsar.ConsumerOptions{
			Topic: "scans", SubscriptionName: fmt.Sprint(index), Type: pulsar.Shared,
			SubscriptionInitialPosition: pulsar.SubscriptionPositionEarliest, EnableBatchIndexAcknowledgment: plan.byIndex,
		}))
		for range 3 {
			scan, transaction := must(consumer.Receive(ever)), begin()
			if err := consumer.AckWithTxn(scan, transaction); err != nil {
				reason := err.Error()
				if strings.Contains(reason, "EnableBatchIndexAcknowledgment") {
					reason = "true"
				}
				seen = append(seen, fmt.Sprint(index, string(scan.Payload()), reason))
			} else if string(scan.Payload()) == plan.aborted {
				succeed(transaction.Abort(ever))
			} else {
				succeed(transaction.Commit(ever))
			}
		}
	}
	verdict(seen, "1ctrue", "2ctrue")
}

// The client will not end a transaction in which an ack has failed, and its invoice would stop the topic for an hour.
func conflict() {
	consumer := must(client.Subscribe(pulsar.ConsumerOptions{Topic: "scans", SubscriptionName: "billing", AckWithResponse: true}))
	must(must(client.CreateProducer(pulsar.ProducerOptions{Topic: "scans"})).Send(ever, message("scan", nil)))
	scan, first, second := must(consumer.Receive(ever)), begin(), begin()
	succeed(consumer.AckWithTxn(scan, first))
	must(must(client.CreateProducer(pulsar.ProducerOptions{Topic: "invoices", DisableBatching: true})).Send(ever, message("twice", second)))
	verdict(append([]string{fmt.Sprint(consumer.AckWithTxn(scan, second) != nil)}, invoices()...), "true", "end")
}

// The plain ack of b names a too, whose transaction was aborted. Whoever comes next must still be able to commit a.
func mixedAcks() {
	producer := must(client.CreateProducer(pulsar.ProducerOptions{Topic: "scans", BatchingMaxPublishDelay: time.Hour}))
	for _, batch := range [][]string{{"a", "b"}, {"end"}} {
		for _, text := range batch {
			producer.SendAsync(ever, message(text, nil), func(pulsar.MessageID, *pulsar.ProducerMessage, error) {})
		}
		succeed(producer.FlushWithCtx(ever))
	}
	var seen []string
	for _, hasReceipt := range []bool{false, true} {
		options := pulsar.ConsumerOptions{
			Topic: "scans", SubscriptionName: fmt.Sprint(hasReceipt), Type: pulsar.Shared, AckWithResponse: hasReceipt,
			SubscriptionInitialPosition: pulsar.SubscriptionPositionEarliest, EnableBatchIndexAcknowledgment: true,
		}
		consumer, transaction := must(client.Subscribe(options)), begin()
		succeed(consumer.AckWithTxn(must(consumer.Receive(ever)), transaction))
		succeed(transaction.Abort(ever))
		if err := consumer.Ack(must(consumer.Receive(ever))); err != nil && !strings.Contains(err.Error(), "AckWithTxn") {
			panic(err)
		}
		consumer.Close()
		consumer = must(client.Subscribe(options))
		scan := must(consumer.Receive(ever))
		seen = append(seen, fmt.Sprint(string(scan.Payload()), " ", consumer.AckWithTxn(scan, begin())))
	}
	verdict(seen, "a <nil>", "a <nil>")
}

// The first message of a batch is aborted, and the second is committed. The second's old copy must then commit nothing, and
// the first must be committed when it comes again.
func ackAfterAbort() {
	options := pulsar.ConsumerOptions{Topic: "scans", SubscriptionName: "billing", Type: pulsar.Shared, AckWithResponse: true, EnableBatchIndexAcknowledgment: true}
	consumer := must(client.Subscribe(options))
	producer := must(client.CreateProducer(pulsar.ProducerOptions{Topic: "scans", BatchingMaxPublishDelay: time.Hour}))
	for _, text := range []string{"a", "b"} {
		producer.SendAsync(ever, message(text, nil), func(pulsar.MessageID, *pulsar.ProducerMessage, error) {})
	}
	succeed(producer.FlushWithCtx(ever))
	first, second, third := begin(), begin(), begin()
	a, b := must(consumer.Receive(ever)), must(consumer.Receive(ever))
	succeed(consumer.AckWithTxn(a, first))
	succeed(consumer.AckWithTxn(b, second))
	succeed(second.Commit(ever))
	succeed(first.Abort(ever))
	again := must(consumer.Receive(ever))
	seen := []string{fmt.Sprint("b again fails ", consumer.AckWithTxn(b, begin()) != nil)}
	seen = append(seen, fmt.Sprint(string(again.Payload()), " ", consumer.AckWithTxn(again, third), " ", third.Commit(ever)))
	consumer.Close()
	must(producer.Send(ever, message("end", nil)))
	verdict(append(seen, string(must(must(client.Subscribe(options)).Receive(ever)).Payload())), "b again fails true", "a <nil> <nil>", "end")
}

// A plain producer's batches fail beside a transaction, whichever broker has the topic, until an operator allows them.
func allowedAgain() {
	worker, transaction := must(client.CreateProducer(pulsar.ProducerOptions{Topic: "invoices", DisableBatching: true})), begin()
	must(worker.Send(ever, message("committed", transaction)))
	succeed(transaction.Commit(ever))
	options := pulsar.ProducerOptions{Topic: "invoices", BatchingMaxPublishDelay: time.Hour, BatchingMaxMessages: 2, SendTimeout: -1}
	producer, outcomes := must(client.CreateProducer(options)), make(chan string, 2)
	var seen []string
	for _, action := range []string{"kill", "allow", "kill"} {
		fmt.Println("DO", action)
		fmt.Scanln()
		for range 2 {
			producer.SendAsync(ever, message("plain", nil), func(id pulsar.MessageID, _ *pulsar.ProducerMessage, err error) {
				outcomes <- outcome(id, err)
			})
		}
		producer.FlushWithCtx(ever)
		seen = append(seen, <-outcomes+" "+<-outcomes)
	}
	verdict(seen, "refused refused", "stored stored", "stored stored")
}
