// See ../../pools/README.md.
package main

import (
	"context"
	"fmt"
	"math/rand"
	"os"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

var ctx = context.Background()

func request(pool *pgxpool.Pool, kind, worker int) error {
	return pool.AcquireFunc(ctx, func(connection *pgxpool.Conn) (err error) {
		if kind > 0 {
			err = pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
				_, err := transaction.Exec(ctx, "UPDATE account SET balance = balance "+" +-"[kind:kind+1]+" 1 WHERE id = $1", worker)
				return err
			})
		}
		if err == nil && kind != 1 {
			var balance int
			err = connection.QueryRow(ctx, "SELECT balance FROM account WHERE id = $1", worker).Scan(&balance)
		}
		return err
	})
}

func main() {
	pauseMs, _ := strconv.Atoi(os.Getenv("PAUSE_MS"))
	pool, err := pgxpool.New(ctx, os.Getenv("DATABASE_URL")+"&pool_max_conns=8")
	if err != nil {
		panic(err)
	}
	for worker := 0; worker < 8; worker++ {
		go func(worker int) {
			for {
				time.Sleep(time.Duration(rand.Intn(2*pauseMs)) * time.Millisecond)
				if err := request(pool, rand.Intn(3), worker); err != nil {
					fmt.Println("error", err)
				} else {
					fmt.Println("ok")
				}
			}
		}(worker)
	}
	select {}
}
