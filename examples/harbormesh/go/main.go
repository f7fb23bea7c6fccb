// harbormesh trucks|billing|routing SERVICE_URL
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"reflect"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
	pulsarlog "github.com/apache/pulsar-client-go/pulsar/log"
)

const (
	namespace  = "persistent://harbormesh/eu/"
	truckCount = 8
	scansEach  = 250
)

func main() {
	client := must(pulsar.NewClient(pulsar.ClientOptions{
		URL: os.Args[2], ConnectionTimeout: time.Second, Logger: pulsarlog.DefaultNopLogger(),
	}))
	defer client.Close()
	map[string]func(pulsar.Client){"trucks": trucks, "billing": billing, "routing": routing}[os.Args[1]](client)
}

// Without a send timeout, the client resends through any outage until the message is stored.
func producer(client pulsar.Client, topic, name string) pulsar.Producer {
	return must(client.CreateProducer(pulsar.ProducerOptions{Topic: namespace + topic, Name: name, SendTimeout: -1}))
}

func trucks(client pulsar.Client) {
	var scans []pulsar.Producer
	for truck := range truckCount {
		scans = append(scans, producer(client, fmt.Sprint("truck-", truck), ""))
	}
	positions := producer(client, "positions", "")
	for number := 1; number <= scansEach; number++ {
		for truck := range truckCount {
			scan := fmt.Appendf(nil, "truck-%d %d", truck, number)
			must(scans[truck].Send(context.Background(), &pulsar.ProducerMessage{Payload: scan}))
			position := pulsar.ProducerMessage{Key: fmt.Sprint("truck-", truck), Payload: fmt.Append(nil, "stop-", number)}
			must(positions.Send(context.Background(), &position))
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func routing(client pulsar.Client) {
	positions := must(client.CreateTableView(pulsar.TableViewOptions{
		Topic: namespace + "positions", Schema: pulsar.NewBytesSchema(nil), SchemaValueType: reflect.TypeOf([]byte{}),
	}))
	defer positions.Close()
	for truck, position := range positions.Entries() {
		fmt.Printf("%s %s\n", truck, position)
	}
}

func billing(client pulsar.Client) {
	// Sequence IDs must rise under each name, so each truck's invoices have a name of their own.
	var invoices []pulsar.Producer
	for truck := range truckCount {
		invoices = append(invoices, producer(client, "invoices", fmt.Sprint("billing-truck-", truck)))
	}
	scans := must(client.Subscribe(pulsar.ConsumerOptions{
		Topic:                       namespace + "truck-*",
		ReceiverQueueSize:           50,
		SubscriptionName:            "billing",
		Type:                        pulsar.Failover,
		SubscriptionInitialPosition: pulsar.SubscriptionPositionEarliest,
	}))
	for {
		scan := must(scans.Receive(context.Background()))
		var truck int
		var number int64
		must(fmt.Sscanf(string(scan.Payload()), "truck-%d %d", &truck, &number))
		must(invoices[truck].Send(context.Background(), &pulsar.ProducerMessage{Payload: scan.Payload(), SequenceID: &number}))
		if err := scans.Ack(scan); err != nil {
			log.Print("this scan will come again: ", err)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
