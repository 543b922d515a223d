// Usage: stock_writers PORT WRITER_COUNT. The go-redis writers of StockClientFaultsTest.
package main

import (
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"time"

	"gopkg.in/redis.v5"
)

const interval = 20 * time.Millisecond

func runUntilOK(command func() error) {
	for {
		time.Sleep(interval)
		if command() == nil {
			return
		}
	}
}

func writeKeys(client *redis.Client, writerIndex int) {
	for round := 0; ; round++ {
		key := fmt.Sprintf("go-redis:%d:%d", writerIndex, round)
		runUntilOK(func() error { return client.Del(key).Err() })
		runUntilOK(func() error { return client.Set(key, key, 0).Err() })
		fmt.Println(key)
	}
}

func main() {
	writerCount, err := strconv.Atoi(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + os.Args[1]})
	for index := 0; index < writerCount; index++ {
		go writeKeys(client, index)
	}
	if _, err := io.Copy(io.Discard, os.Stdin); err != nil {
		log.Fatal(err)
	}
}
