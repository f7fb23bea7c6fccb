// Numbers that flow through several topics while the harness kills brokers.

package main

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
)

const (
	topics       = 12
	mostInFlight = 20
	perAdvance   = 50
)

// A flow is one topic's producer and consumer.
type flow struct {
	topic                        string
	sent, acknowledged, received atomic.Int64
	breach                       atomic.Value
}

func (f *flow) produce(producer pulsar.Producer, stopping *atomic.Bool) {
	for ; !stopping.Load(); time.Sleep(3 * time.Millisecond) {
		if f.sent.Load()-f.acknowledged.Load() < mostInFlight {
			producer.SendAsync(background, message(int(f.sent.Add(1)-1)), f.onReceipt)
		}
	}
}

func (f *flow) onReceipt(_ pulsar.MessageID, _ *pulsar.ProducerMessage, err error) {
	if err != nil {
		f.breach.Store("a send failed: " + err.Error())
	}
	f.acknowledged.Add(1)
}

func (f *flow) consume(consumer pulsar.Consumer) {
	for delivery := range consumer.Chan() {
		number, next := int64(numberOf(delivery)), f.received.Load()
		if number > next {
			f.breach.Store(fmt.Sprintf("%d came when %d was next", number, next))
		}
		f.received.Store(max(next, number+1))
		// An ack that is lost with its broker only brings the message back.
		_ = consumer.Ack(delivery)
	}
}

func (f *flow) await(goal int64) {
	eventually(fmt.Sprintf("%s reaches %d", f.topic, goal), func() bool {
		check(f.breach.Load() == nil, "%v", f.breach.Load())
		return min(f.acknowledged.Load(), f.received.Load()) >= goal
	})
}

type Stream struct {
	client    pulsar.Client
	flows     [topics]flow
	stopping  atomic.Bool
	producing sync.WaitGroup
}

func startStream(client pulsar.Client) *Stream {
	stream := &Stream{client: client}
	for index := range topics {
		f := &stream.flows[index]
		f.topic = freshTopic()
		go f.consume(must(client.Subscribe(pulsar.ConsumerOptions{Topic: f.topic, SubscriptionName: "billing", Type: pulsar.Failover})))
		producer := must(client.CreateProducer(pulsar.ProducerOptions{Topic: f.topic, SendTimeout: -1, DisableBatching: index%2 == 0}))
		stream.producing.Go(func() { f.produce(producer, &stream.stopping) })
	}
	return stream
}

func (s *Stream) Advance() {
	var goals [topics]int64
	for index := range topics {
		goals[index] = s.flows[index].sent.Load() + perAdvance
	}
	for index, goal := range goals {
		s.flows[index].await(goal)
	}
}

// Finish checks that each topic holds every number once, and nothing else.
func (s *Stream) Finish() {
	s.stopping.Store(true)
	s.producing.Wait()
	for index := range topics {
		f := &s.flows[index]
		f.await(f.sent.Load())
		reader := must(s.client.CreateReader(pulsar.ReaderOptions{Topic: f.topic, StartMessageID: pulsar.EarliestMessageID()}))
		expect(reader.Next, span(0, int(f.sent.Load()))...)
		check(!reader.HasNext(), "%s holds more than was sent", f.topic)
	}
}
