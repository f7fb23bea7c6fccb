// go-compaction CASE SERVICE_URL ROUNDS. Go's part of the cases of compaction.
package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand"
	"os"
	"reflect"
	"strconv"
	"sync"
	"time"

	"github.com/apache/pulsar-client-go/pulsar"
	"github.com/apache/pulsar-client-go/pulsar/log"
)

const (
	topic           = "positions"
	trucks          = 3000
	reportsPerRound = 4000
)

var (
	client   pulsar.Client
	ever     = context.Background()
	dice     = rand.New(rand.NewSource(1))
	model    = map[string]string{}
	receipts sync.Map
)

func main() {
	client = must(pulsar.NewClient(pulsar.ClientOptions{
		URL: os.Args[2], KeepAliveInterval: 3 * time.Second, OperationTimeout: 2 * time.Minute, Logger: log.DefaultNopLogger(),
	}))
	if os.Args[1] == "tombstone" {
		tombstone()
	}
	views(must(strconv.Atoi(os.Args[3])))
}

// The client discards a message that has no payload, no properties and no batch around it.
func tombstone() {
	producer := open(client.CreateProducer, pulsar.ProducerOptions{Topic: topic, Schema: pulsar.NewStringSchema(nil), DisableBatching: os.Getenv("CONTROL") == ""})
	must(producer.Send(ever, &pulsar.ProducerMessage{Key: "truck-0", Payload: []byte("depot")}))
	must(producer.Send(ever, &pulsar.ProducerMessage{Key: "truck-0", Payload: []byte{}}))
	must(producer.Send(ever, &pulsar.ProducerMessage{Key: "truck-1", Payload: []byte("road")}))
	model["truck-1"] = "road"
	compare("the view", contents(view()))
	end("ok the truck is gone")
}

func views(rounds int) {
	write(0)
	lasting := view()
	ask("compact")
	// One reader takes a little in each round, and the other nothing until the end.
	paused, idle, read := reader(), reader(), map[string]string{}
	for round := 1; round <= rounds; round++ {
		for range 20 {
			apply(must(paused.Next(ever)), read)
		}
		write(round)
		ask("round")
		// On a connection that breaks, the client says that there is no more to read.
		ask("calm")
		fresh := view()
		compare(fmt.Sprint("a new view in round ", round), contents(fresh))
		fresh.Close()
		ask("storm")
	}
	ask("calm")
	compare("the paused reader", readOn(paused, read))
	compare("the idle reader", readOn(idle, map[string]string{}))
	for end := time.Now().Add(2 * time.Minute); !maps.Equal(contents(lasting), model) && time.Now().Before(end); {
		time.Sleep(50 * time.Millisecond)
	}
	compare("the lasting view", contents(lasting))
	end("ok all had the same", len(model), "trucks after", rounds, "rounds")
}

// Each round has another compression, and ends with a deletion.
func write(round int) {
	producer := open(client.CreateProducer, pulsar.ProducerOptions{
		Topic: topic, Schema: pulsar.NewStringSchema(nil), SendTimeout: -1, CompressionType: pulsar.CompressionType(round % 4),
		BatchingMaxMessages: []uint{1000, 5, 100}[round%3],
	})
	var unanswered sync.WaitGroup
	for count := range reportsPerRound {
		truck, position := fmt.Sprint("truck-", dice.Intn(trucks)), fmt.Sprint(round, "/", count)
		model[truck] = position
		if dice.Intn(5) == 0 || count == reportsPerRound-1 {
			position = ""
			delete(model, truck)
		}
		unanswered.Add(1)
		message := &pulsar.ProducerMessage{Key: truck, Payload: []byte(position)}
		producer.SendAsync(ever, message, func(id pulsar.MessageID, _ *pulsar.ProducerMessage, err error) {
			receipts.Store(position, numbers(must(id, err)))
			unanswered.Done()
		})
	}
	unanswered.Wait()
	producer.Close()
}

func numbers(id pulsar.MessageID) [3]int64 {
	return [3]int64{id.LedgerID(), id.EntryID(), int64(id.BatchIdx())}
}

func apply(message pulsar.Message, table map[string]string) {
	position := string(message.Payload())
	if message.Key() == "" {
		end("BROKEN a message without a key came")
	} else if position == "" {
		delete(table, message.Key())
	} else if sent, _ := receipts.Load(position); sent != numbers(message.ID()) {
		end("BROKEN", sent, "came as", numbers(message.ID()))
	} else {
		table[message.Key()] = position
	}
}

func reader() pulsar.Reader {
	return open(client.CreateReader, pulsar.ReaderOptions{Topic: topic, StartMessageID: pulsar.EarliestMessageID(), ReadCompacted: true})
}

func readOn(reader pulsar.Reader, table map[string]string) map[string]string {
	for reader.HasNext() {
		apply(must(reader.Next(ever)), table)
	}
	return table
}

func view() pulsar.TableView {
	var position *string
	return open(client.CreateTableView, pulsar.TableViewOptions{
		Topic: topic, Schema: pulsar.NewStringSchema(nil), SchemaValueType: reflect.TypeOf(position),
	})
}

func contents(view pulsar.TableView) map[string]string {
	table := map[string]string{}
	view.ForEach(func(truck string, position any) error {
		table[truck] = *position.(*string)
		return nil
	})
	return table
}

func compare(who string, table map[string]string) {
	for truck := range trucks {
		if name := fmt.Sprint("truck-", truck); table[name] != model[name] {
			end("BROKEN", who, "has", len(table), "of", len(model), "trucks, and", name, "at", strconv.Quote(table[name]), "for", strconv.Quote(model[name]))
		}
	}
}

// An attach fails if its broker dies before it answers.
func open[O, T any](create func(O) (T, error), options O) T {
	for range 100 {
		if opened, err := create(options); err == nil {
			return opened
		}
		time.Sleep(100 * time.Millisecond)
	}
	return must(create(options))
}

func ask(action string) {
	fmt.Println("DO", action)
	fmt.Scanln()
}

func end(verdict ...any) {
	fmt.Println(verdict...)
	os.Exit(0)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
