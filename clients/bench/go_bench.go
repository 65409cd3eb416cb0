// The Go side of bench.ts. Prints a name, seconds and CPU seconds for each timing.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"lantern.example/lantern"
)

type data struct {
	Seq   int `json:"seq"`
	Items []struct {
		ID    int     `json:"id"`
		Title string  `json:"title"`
		Done  bool    `json:"done"`
		X     float64 `json:"x"`
	} `json:"items"`
}

type event struct {
	topic  string
	seq    int64
	result *lantern.Result
}

var (
	address, prefix, text = os.Args[1], os.Args[2], os.Args[6]
	count, window, rounds = number(3), number(4), number(5)
	ctx                   = context.Background()
)

func main() {
	var value data
	must(0, json.Unmarshal([]byte(text), &value))
	for round := range rounds {
		heads, events := map[string]int64{}, make([]event, count)
		for n := range events {
			topic := fmt.Sprintf("%s-%d/%d", prefix, round, int(math.Pow(201, math.Mod(float64(n)*0.6180339887, 1))))
			heads[topic]++
			events[n] = event{topic: topic, seq: heads[topic]}
		}
		client := must(lantern.NewClient(lantern.Config{Addresses: []string{address}}))
		timed("Go publisher", func() { publish(client, events, &value) })
		timed("Go subscriber", func() { replay(client, heads) })
		client.Close()
	}
}

func publish(client *lantern.Client, events []event, value *data) {
	for n := range count + window {
		if n >= window {
			if e := events[n-window]; must(e.result.Wait(ctx)).Seq != e.seq {
				log.Fatal("a receipt is wrong")
			}
		}
		if n < count {
			events[n].result = client.Submit(events[n].topic, value)
		}
	}
}

func replay(client *lantern.Client, heads map[string]int64) {
	var loops sync.WaitGroup
	loops.Add(len(heads))
	for topic, head := range heads {
		go func() {
			defer loops.Done()
			for frame, err := range client.Subscribe(ctx, topic, lantern.FromBeginning) {
				if string(must(frame, err).Data) != text {
					log.Fatal("an event is wrong")
				}
				if frame.Seq == head {
					break
				}
			}
		}()
	}
	loops.Wait()
}

func timed(name string, work func()) {
	start, cpu := time.Now(), cpuSeconds()
	work()
	fmt.Printf("%s,%f,%f\n", name, time.Since(start).Seconds(), cpuSeconds()-cpu)
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

func number(index int) int { return must(strconv.Atoi(os.Args[index])) }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
