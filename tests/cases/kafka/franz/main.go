// franz-go, with the commands and the output that trips.py describes.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func main() {
	running, stop := context.WithCancel(context.Background())
	go func() {
		io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	seeds := kgo.SeedBrokers(strings.Split(os.Args[2], ",")...)
	if os.Args[1] == "produce" {
		codecs := map[string]kgo.CompressionCodec{"none": kgo.NoCompression(), "gzip": kgo.GzipCompression(),
			"snappy": kgo.SnappyCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression()}
		produce(running, connect(seeds, kgo.DefaultProduceTopic(os.Args[3]), kgo.ProducerBatchCompression(codecs[os.Args[4]])))
	} else {
		consume(running, connect(seeds, kgo.ConsumeTopics(os.Args[3]), kgo.ConsumerGroup(os.Args[4]), kgo.DisableAutoCommit()))
	}
}

func connect(options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(options...)
	if err != nil {
		panic(err)
	}
	return client
}

func produce(running context.Context, client *kgo.Client) {
	defer client.Close()
	for number := 0; running.Err() == nil; number++ {
		record := kgo.KeyStringRecord(fmt.Sprint("truck-", number%50), strconv.Itoa(number))
		client.Produce(context.Background(), record, func(stored *kgo.Record, err error) {
			if err != nil {
				fmt.Println("failed", err)
			} else {
				fmt.Println("stored", stored.Partition, stored.Offset, string(stored.Value))
			}
		})
		if number%5 == 0 {
			time.Sleep(2 * time.Millisecond)
		}
	}
	client.Flush(context.Background())
}

func consume(running context.Context, client *kgo.Client) {
	defer client.Close()
	for running.Err() == nil {
		fetches := client.PollFetches(running)
		fetches.EachError(func(_ string, _ int32, err error) {
			if running.Err() == nil {
				fmt.Println("failed", err)
			}
		})
		fetches.EachRecord(func(record *kgo.Record) {
			fmt.Println("read", record.Partition, record.Offset, string(record.Value))
		})
		if err := client.CommitUncommittedOffsets(context.Background()); err != nil {
			fmt.Println("failed", err)
		}
	}
}
