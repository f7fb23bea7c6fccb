// Records what the official Go client sends and gets. It judges nothing; judge.py does.
// usage: recorder URL SECONDS RECORD_FILE
package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand"
	"os"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
	"github.com/apache/pulsar-client-go/pulsar/backoff"
	plog "github.com/apache/pulsar-client-go/pulsar/log"
	"github.com/sirupsen/logrus"
)

const patience = 120 * time.Second

var (
	out    *bufio.Writer
	outMu  sync.Mutex
	end    time.Time
	bg     = context.Background()
	serial atomic.Int64
)

func rec(kind string, t *topic, rest ...any) {
	outMu.Lock()
	fmt.Fprintln(out, append([]any{time.Now().UnixMicro(), kind, t.short}, rest...)...)
	outMu.Unlock()
}
func id(m pulsar.MessageID) string {
	return fmt.Sprintf("%d:%d:%d", m.LedgerID(), m.EntryID(), max(m.BatchIdx(), 0))
}
func nap(lo, hi int) { time.Sleep(time.Duration(lo+rand.Intn(hi-lo+1)) * time.Millisecond) }
func running() bool  { return time.Now().Before(end) }
func payload(label string, size int) []byte {
	b := make([]byte, len(label)+1+size)
	copy(b, label+" ")
	rand.New(rand.NewSource(int64(crc32.ChecksumIEEE([]byte(label))))).Read(b[len(label)+1:])
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}
func label(m pulsar.Message) string {
	b := m.Payload()
	if len(b) < 5 || crc32.ChecksumIEEE(b[:len(b)-4]) != binary.BigEndian.Uint32(b[len(b)-4:]) {
		return "DAMAGED"
	}
	return strings.SplitN(string(b[:min(len(b), 60)]), " ", 2)[0]
}

type quick struct{}

func (quick) Next() time.Duration       { return time.Duration(100+rand.Intn(200)) * time.Millisecond }
func (quick) IsMaxBackoffReached() bool { return false }
func (quick) Reset()                    {}
func policy() backoff.Policy            { return quick{} }

type topic struct {
	name, short, kind string
	pc, cc            pulsar.Client
	mu                sync.Mutex
	owed              map[string]bool // has a receipt, and the subscription has not yet tried to ack it
	done              map[string]bool
	ids               []pulsar.MessageID
	published         atomic.Bool
	progress          atomic.Int64
}

func retry[T any](t *topic, what string, f func() (T, error)) T {
	for {
		v, err := f()
		if err == nil {
			return v
		}
		rec("refused", t, what, strings.ReplaceAll(err.Error(), "\n", " "))
		nap(200, 500)
	}
}
func (t *topic) producer(o pulsar.ProducerOptions) pulsar.Producer {
	o.Topic, o.SendTimeout, o.BackOffPolicyFunc = t.name, -1, policy
	return retry(t, "producer", func() (pulsar.Producer, error) { return t.pc.CreateProducer(o) })
}
func (t *topic) send(p pulsar.Producer, wg *sync.WaitGroup, who string, n, size int, seq *int64) {
	l, key := fmt.Sprintf("%s/%d", who, n), fmt.Sprint("k", rand.Intn(12))
	body := payload(l, size)
	rec("send", t, l, key)
	wg.Add(1)
	p.SendAsync(bg, &pulsar.ProducerMessage{Payload: body, Key: key, SequenceID: seq}, func(m pulsar.MessageID, _ *pulsar.ProducerMessage, err error) {
		defer wg.Done()
		if err != nil {
			rec("failed", t, l, err)
			return
		}
		rec("receipt", t, l, id(m))
		t.progress.Store(time.Now().Unix())
		t.mu.Lock()
		if !t.done[l] {
			t.owed[l] = true
		}
		if m.LedgerID() >= 0 && t.kind == "keyed" {
			t.ids = append(t.ids, m)
		}
		t.mu.Unlock()
	})
}

func (t *topic) publish() {
	var wg sync.WaitGroup
	steady := func(o pulsar.ProducerOptions, burst, lo, hi int, size func() int) {
		p := t.producer(o)
		for n := 0; running(); nap(lo, hi) {
			for i := 0; i < burst; i, n = i+1, n+1 {
				t.send(p, &wg, "p", n, size(), nil)
			}
		}
		wg.Wait()
		p.Close()
	}
	small := func() int { return 100 }
	switch t.kind {
	case "short": // a producer for each few messages: a generated name, a new chosen one, or the same one again
		for run := 0; running(); run++ {
			p := t.producer(pulsar.ProducerOptions{DisableBatching: true, Name: []string{"", fmt.Sprint("job-", run), "cron"}[rand.Intn(3)]})
			for n, count := 0, 1+rand.Intn(6); n < count; n++ {
				t.send(p, &wg, fmt.Sprint("r", run), n, 100, nil)
			}
			wg.Wait()
			p.Close()
			nap(10, 80)
		}
	case "rule": // Pulsar's rule: every run sends again a few that the run before it had sent
		for next := 0; running(); {
			p := t.producer(pulsar.ProducerOptions{DisableBatching: true, Name: "invoices"})
			n := max(0, next-rand.Intn(8))
			for next += 1 + rand.Intn(60); n < next; n++ {
				seq := int64(n)
				t.send(p, &wg, "p", n, 100, &seq)
				nap(2, 20)
			}
			wg.Wait()
			p.Close()
			if nap(1, 300); rand.Intn(60) == 0 {
				nap(5000, 20000)
			}
		}
	case "batch":
		steady(pulsar.ProducerOptions{Name: "batcher", BatchingMaxPublishDelay: 20 * time.Millisecond}, 7, 60, 200, small)
	case "keyed":
		steady(pulsar.ProducerOptions{DisableBatching: true}, 1, 5, 40, small)
	case "large":
		steady(pulsar.ProducerOptions{DisableBatching: true, MaxPendingMessages: 4}, 1, 2000, 8000, func() int { return 50_000 + rand.Intn(4_000_000) })
	case "chunk":
		steady(pulsar.ProducerOptions{DisableBatching: true, EnableChunking: true, ChunkMaxMessageSize: 4000}, 1, 50, 300, func() int { return 5000 + rand.Intn(20000) })
	}
	p := t.producer(pulsar.ProducerOptions{DisableBatching: true})
	t.send(p, &wg, "end", 0, 10, nil)
	wg.Wait()
	p.Close()
	t.published.Store(true)
}

// One consumer's life. It acks with receipts, and while the load runs it leaves some messages unacked.
func (t *topic) consume(life time.Duration) {
	o := pulsar.ConsumerOptions{Topic: t.name, SubscriptionName: "s", Type: pulsar.Shared, AckWithResponse: true,
		EnableBatchIndexAcknowledgment: true, SubscriptionInitialPosition: pulsar.SubscriptionPositionEarliest, BackOffPolicyFunc: policy}
	switch t.kind {
	case "keyed":
		o.Type = pulsar.KeyShared
	case "chunk", "rule":
		o.Type = pulsar.Failover
	case "large":
		o.ReceiverQueueSize = 10
	}
	me := serial.Add(1)
	rec("attach", t, me)
	c := retry(t, "consumer", func() (pulsar.Consumer, error) { return t.cc.Subscribe(o) })
	defer c.Close()
	ctx, cancel := context.WithTimeout(bg, life)
	defer cancel()
	slow := running() && rand.Intn(3) == 0
	for ctx.Err() == nil {
		m, err := c.Receive(ctx)
		if err != nil {
			return
		}
		l := label(m)
		rec("got", t, l, id(m.ID()), me)
		if running() && t.kind != "keyed" && rand.Intn(15) == 0 {
			continue
		}
		if slow {
			nap(20, 100)
		}
		rec("acking", t, l)
		if err := c.Ack(m); err != nil {
			rec("refused", t, "ack", err)
		} else if t.kind != "chunk" { // the client does not wait for the receipts of chunks
			rec("acked", t, l)
		}
		t.mu.Lock()
		if !t.done[l] {
			t.progress.Store(time.Now().Unix())
		}
		t.done[l] = true
		delete(t.owed, l)
		t.mu.Unlock()
	}
}
func (t *topic) drained() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.published.Load() && len(t.owed) == 0
}
func (t *topic) subscribe(awayFrom, awayUntil time.Time) {
	for !t.drained() {
		if now := time.Now(); now.After(awayFrom) && now.Before(awayUntil) {
			time.Sleep(time.Until(awayUntil))
		}
		t.consume(time.Duration(2000+rand.Intn(10000)) * time.Millisecond)
	}
}

func (t *topic) reader(from pulsar.MessageID) pulsar.Reader {
	return retry(t, "reader", func() (pulsar.Reader, error) {
		return t.cc.CreateReader(pulsar.ReaderOptions{Topic: t.name, StartMessageID: from, StartMessageIDInclusive: true, ReceiverQueueSize: 50, BackoffPolicyFunc: policy})
	})
}
func (t *topic) seek() {
	for ; running(); nap(500, 2000) {
		t.mu.Lock()
		ids := t.ids
		t.mu.Unlock()
		if len(ids) < 100 {
			continue
		}
		to, me := ids[rand.Intn(len(ids)-50)], serial.Add(1)
		o := pulsar.ConsumerOptions{Topic: t.name, SubscriptionName: "seeker", BackOffPolicyFunc: policy, ReceiverQueueSize: 50}
		read := func(next func(context.Context) (pulsar.Message, error)) {
			ctx, cancel := context.WithTimeout(bg, 10*time.Second)
			defer cancel()
			for i := 0; i < 30; i++ {
				if m, err := next(ctx); err == nil {
					rec("sought", t, label(m), id(m.ID()), me)
				}
			}
		}
		if rand.Intn(2) == 0 { // a reader that starts at an ID
			r := t.reader(to)
			rec("seek", t, id(to), me)
			read(r.Next)
			r.Close()
			continue
		}
		// A seek that was answered holds for the next consumer.
		subscribe := func() (pulsar.Consumer, error) { return t.cc.Subscribe(o) }
		o.Type = pulsar.Failover
		c := retry(t, "seeker", subscribe)
		err := c.Seek(to)
		c.Close()
		if err != nil {
			rec("refused", t, "seek", err)
			continue
		}
		nap(0, 3000)
		c = retry(t, "seeker", subscribe)
		rec("seek", t, id(to), me)
		read(c.Receive)
		c.Close()
	}
}

// A service that leaves every other message unacked while the load runs, to fill the brokers' budgets.
// Afterwards it must be given them all again, or the topic counts as stuck.
func (t *topic) hoard(name string) {
	had := map[string]bool{}
	complete := func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.published.Load() && len(t.owed) == 0 && len(had) >= len(t.done)
	}
	for !complete() {
		c := retry(t, "hoarder", func() (pulsar.Consumer, error) {
			return t.cc.Subscribe(pulsar.ConsumerOptions{Topic: t.name, SubscriptionName: name, Type: pulsar.Shared,
				SubscriptionInitialPosition: pulsar.SubscriptionPositionEarliest, BackOffPolicyFunc: policy})
		})
		for during, n := running(), 0; during == running() && !complete(); n++ {
			select {
			case m := <-c.Chan():
				if l := label(m); had[l] || !during || crc32.ChecksumIEEE([]byte(l))%2 == 0 {
					if !had[l] {
						t.progress.Store(time.Now().Unix())
					}
					had[l] = true
					c.Ack(m)
				}
			case <-time.After(time.Second):
			}
		}
		c.Close()
	}
}

func together(fs ...func()) {
	var wg sync.WaitGroup
	for _, f := range fs {
		wg.Add(1)
		go func() { defer wg.Done(); f() }()
	}
	wg.Wait()
}
func (t *topic) run(length time.Duration) {
	from := time.Now().Add(time.Duration(rand.Int63n(int64(length * 2 / 3))))
	sub := func() { t.subscribe(from, from.Add(length/4)) }
	parts := []func(){t.publish, sub}
	if t.kind == "keyed" {
		parts = append(parts, t.seek)
		hoarders, _ := strconv.Atoi(os.Getenv("HOARDERS"))
		for i := 0; i < hoarders; i++ {
			parts = append(parts, func() { t.hoard(fmt.Sprint("hoard-", i)) })
		}
	}
	if t.kind == "keyed" || t.kind == "batch" {
		parts = append(parts, sub)
	}
	together(parts...)
	t.consume(3 * time.Second)
	r := t.reader(pulsar.EarliestMessageID())
	for l := ""; l != "end/0"; {
		m, err := r.Next(bg)
		if err != nil {
			rec("stuck", t, err)
			return
		}
		l = label(m)
		rec("log", t, l, id(m.ID()))
		t.progress.Store(time.Now().Unix())
	}
	r.Close()
	rec("finished", t)
}

func main() {
	seconds, _ := strconv.Atoi(os.Args[2])
	length := time.Duration(seconds) * time.Second
	end = time.Now().Add(length)
	file, _ := os.Create(os.Args[3])
	out = bufio.NewWriterSize(file, 1<<20)
	logger := logrus.New()
	logger.SetLevel(logrus.ErrorLevel)
	var clients []pulsar.Client
	for i := 0; i < 12; i++ {
		c, err := pulsar.NewClient(pulsar.ClientOptions{URL: os.Args[1], KeepAliveInterval: 2 * time.Second, ConnectionTimeout: time.Second,
			OperationTimeout: 8 * time.Second, MemoryLimitBytes: -1, Logger: plog.NewLoggerWithLogrus(logger)})
		if err != nil {
			panic(err)
		}
		clients = append(clients, c)
	}
	var all []func()
	for kind, count := range map[string]int{"short": 12, "rule": 12, "batch": 12, "keyed": 12, "large": 3, "chunk": 4} {
		for i := 0; i < count; i++ {
			t := &topic{short: fmt.Sprint(kind, "-", i), kind: kind, pc: clients[i%6], cc: clients[6+i%6], owed: map[string]bool{}, done: map[string]bool{}}
			space := "default"
			if kind == "rule" {
				space = "rule"
			}
			t.name = fmt.Sprintf("persistent://public/%s/go-%d-%s", space, end.Unix(), t.short)
			all = append(all, func() {
				rec("begun", t, t.name)
				over := make(chan bool)
				go func() { t.run(length); close(over) }()
				for {
					select {
					case <-over:
						return
					case <-time.After(time.Second):
						if time.Since(end) > patience && time.Since(time.Unix(t.progress.Load(), 0)) > patience {
							rec("stuck", t, "published", t.published.Load(), "drained", t.drained())
							t.mu.Lock()
							fmt.Fprintln(os.Stderr, "STUCK", t.name, "owed", t.owed)
							t.mu.Unlock()
							pprof.Lookup("goroutine").WriteTo(os.Stderr, 1)
							return
						}
					}
				}
			})
		}
	}
	together(all...)
	outMu.Lock()
	out.Flush()
}
