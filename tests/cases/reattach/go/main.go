// Makes Go's producers attach again and again while they have sends queued, and counts what is stored twice or out of order.
// It stands between them and a standalone broker, and writes the frames that matter to standard error.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
	plog "github.com/apache/pulsar-client-go/pulsar/log"
	"google.golang.org/protobuf/encoding/protowire"
)

var (
	port      = flag.Int("port", 6650, "the broker's port; the two after it must be free")
	unload    = flag.String("unload", "", "the broker's HTTP address, to unload topics instead of cutting connections")
	stall     = flag.Duration("stall", 0, "the client's operation timeout; each new connection then stalls for longer than that")
	producers = flag.Int("producers", 8, "each has its own topic")
	pending   = flag.Int("pending", 4, "how many sends each may have without a receipt")
	size      = flag.Int("size", 4_000_000, "the largest message, in bytes")
	chunk     = flag.Int("chunk", 0, "the size of a chunk, if messages are to be sent in chunks; each counts as a send")
	cutting   = flag.Duration("cut-for", time.Hour, "how long to cut connections, at most")
	slow      = flag.Duration("slow", 0, "how long the network takes for each send")
	length    = flag.Duration("for", 30*time.Second, "how long to send")

	isCutting                 atomic.Bool
	sent, doubled, late, lost atomic.Int64
)

const last = ^uint64(0)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func address(offset int) string { return fmt.Sprint("127.0.0.1:", *port+offset) }
func nap(lo, hi int)            { time.Sleep(time.Duration(lo+rand.Intn(hi-lo)) * time.Millisecond) }

// The numbers and the strings of a protobuf message, by field.
func fields(b []byte) (map[uint64]uint64, map[uint64][]byte) {
	numbers, strings := map[uint64]uint64{}, map[uint64][]byte{}
	for len(b) > 0 {
		field, kind, n := protowire.ConsumeTag(b)
		if b = b[n:]; kind == protowire.VarintType {
			numbers[uint64(field)], _ = protowire.ConsumeVarint(b)
		} else if kind == protowire.BytesType {
			strings[uint64(field)], _ = protowire.ConsumeBytes(b)
		}
		b = b[protowire.ConsumeFieldValue(field, kind, b):]
	}
	return numbers, strings
}

// Passes frames on. Every other connection is cut just after a producer has asked to attach again.
func pump(id int, from, to net.Conn) {
	defer from.Close()
	defer to.Close()
	sends, receipts := 0, 0
	for head := make([]byte, 4); ; {
		if _, err := io.ReadFull(from, head); err != nil {
			return
		}
		frame := make([]byte, 4+binary.BigEndian.Uint32(head))
		if _, err := io.ReadFull(from, frame[copy(frame, head):]); err != nil {
			return
		}
		kind, commands := fields(frame[8 : 8+binary.BigEndian.Uint32(frame[4:])])
		command, _ := fields(commands[kind[1]])
		switch kind[1] {
		case 5:
			log.Println("connection", id, "producer", command[2], "attaches, reconnection", command[8])
		case 6:
			log.Println("connection", id, "producer", command[1], "sends", command[2])
			time.Sleep(*slow)
			if sends++; sends == 40 && isCutting.Load() { // A ping follows the first 32 receipts.
				time.Sleep(*stall * 18 / 10)
			}
		case 7:
			log.Println("connection", id, "producer", command[1], "gets the receipt of", command[2])
			if receipts++; receipts == 1 && isCutting.Load() {
				time.Sleep(*stall * 14 / 10)
			}
		case 15:
			log.Println("connection", id, "producer", command[1], "closes")
		case 19:
			log.Println("connection", id, "carries a pong")
		case 24: // As in a cluster, the answer to a lookup leads to another connection than its own.
			frame = bytes.ReplaceAll(frame, []byte(address(0)), []byte(address(2)))
			time.Sleep(*stall / 10) // By then the client's writer is blocked.
		}
		if _, err := to.Write(frame); err != nil || kind[1] == 5 && id%2 == 1 && isCutting.Load() {
			return
		}
	}
}

func proxy(listener net.Listener, mayCut bool) {
	for id := 0; ; id++ {
		client, broker := must(listener.Accept()), must(net.Dial("tcp", address(0)))
		go pump(id, client, broker)
		go pump(id, broker, client)
		go func() {
			time.Sleep(*stall * 3)
			for nap(300, 1000); !(mayCut && isCutting.Load()); {
				nap(300, 1000)
			}
			client.Close()
		}()
	}
}

func publish(producer pulsar.Producer, end time.Time) (count uint64) {
	message := func(number uint64) *pulsar.ProducerMessage {
		payload := make([]byte, 8+rand.Intn(*size))
		binary.BigEndian.PutUint64(payload, number)
		return &pulsar.ProducerMessage{Payload: payload}
	}
	for ; time.Now().Before(end); count++ {
		producer.SendAsync(context.Background(), message(count), func(id pulsar.MessageID, _ *pulsar.ProducerMessage, err error) { must(id, err) })
		if count%uint64(*pending) == 0 {
			if *unload != "" && rand.Intn(4) == 0 {
				url := fmt.Sprint("http://", *unload, "/admin/v2/persistent/public/default/", producer.Topic(), "/unload")
				must(http.DefaultClient.Do(must(http.NewRequest("PUT", url, nil)))).Body.Close()
			}
			nap(0, 400)
		}
	}
	isCutting.Store(false)
	must(producer.Send(context.Background(), message(last)))
	return count
}

// Counts by message ID, since an unloaded consumer is sent some messages again.
func check(consumer pulsar.Consumer) (count int) {
	ids, numbers, highest := map[string]bool{}, map[uint64]bool{}, uint64(0)
	for {
		message := must(consumer.Receive(context.Background()))
		consumer.Ack(message)
		switch number := binary.BigEndian.Uint64(message.Payload()); {
		case number == last:
			return len(numbers)
		case ids[message.ID().String()]:
		case numbers[number]:
			doubled.Add(1)
			ids[message.ID().String()] = true
		default:
			if number < highest {
				late.Add(1)
			}
			ids[message.ID().String()], numbers[number], highest = true, true, max(highest, number)
		}
	}
}

func main() {
	flag.Parse()
	go proxy(must(net.Listen("tcp", address(1))), false)
	go proxy(must(net.Listen("tcp", address(2))), true)
	connect := func(to string) pulsar.Client {
		return must(pulsar.NewClient(pulsar.ClientOptions{URL: "pulsar://" + to, MemoryLimitBytes: -1, OperationTimeout: *stall, Logger: plog.DefaultNopLogger()}))
	}
	direct, proxied := connect(address(0)), connect(address(1))
	var topics []func(time.Time)
	for range *producers {
		topic := fmt.Sprint("reattach-", rand.Int63())
		consumer := must(direct.Subscribe(pulsar.ConsumerOptions{Topic: topic, SubscriptionName: "s", ReceiverQueueSize: 20}))
		producer := must(proxied.CreateProducer(pulsar.ProducerOptions{
			Topic: topic, DisableBatching: true, SendTimeout: -1, MaxPendingMessages: *pending,
			EnableChunking: *chunk > 0, ChunkMaxMessageSize: uint(*chunk),
		}))
		topics = append(topics, func(end time.Time) {
			count := make(chan uint64)
			go func() { count <- publish(producer, end) }()
			received, published := check(consumer), <-count
			sent.Add(int64(published))
			lost.Add(int64(published) - int64(received))
		})
	}
	isCutting.Store(*unload == "")
	time.AfterFunc(min(*length, *cutting), func() { isCutting.Store(false) }) // Producers may be blocked until then.
	var all sync.WaitGroup
	for _, run := range topics {
		all.Add(1)
		go func() { run(time.Now().Add(*length)); all.Done() }()
	}
	all.Wait()
	fmt.Println("sent", sent.Load(), "stored twice", doubled.Load(), "out of order", late.Load(), "lost", lost.Load())
	if doubled.Load()+late.Load()+lost.Load() > 0 {
		os.Exit(1)
	}
}
