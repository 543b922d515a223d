// Usage: stock_reconnect PORT. Attempts one watched write for StockReconnectTest, which cuts the connection.
package main

import (
	"fmt"
	"os"

	"gopkg.in/redis.v5"
)

func main() {
	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + os.Args[1]})
	fmt.Println(client.Watch(func(transaction *redis.Tx) error {
		transaction.Get("{tag}row")
		if err := transaction.Watch("{tag}second").Err(); err != nil {
			return err
		}
		_, err := transaction.Pipelined(func(pipeline *redis.Pipeline) error {
			return pipeline.Set("{tag}row", "stale", 0).Err()
		})
		return err
	}, "{tag}row"))
}
