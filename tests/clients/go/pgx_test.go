package clients

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

var ctx = context.Background()

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func same(t *testing.T, got, wanted any) {
	t.Helper()
	if !reflect.DeepEqual(got, wanted) {
		t.Errorf("got %v, wanted %v", got, wanted)
	}
}

func open(t *testing.T) *pgxpool.Pool {
	pool := must(pgxpool.New(ctx, os.Getenv("DATABASE_URL")))
	t.Cleanup(pool.Close)
	return pool
}

func column[T any](pool *pgxpool.Pool, sql string, arguments ...any) []T {
	return must(pgx.CollectRows(must(pool.Query(ctx, sql, arguments...)), pgx.RowTo[T]))
}

func TestValuesComeBackAsTheyWent(t *testing.T) {
	type purchase struct {
		Status   string
		Token    [16]byte
		Placed   time.Time
		LeadTime time.Duration
		Details  map[string]any
		Tags     []string
		Receipt  []byte
		Origin   netip.Addr
	}
	p := purchase{"paid", [16]byte{7}, time.UnixMicro(1700000000000001), time.Hour,
		map[string]any{"a": 1.5}, []string{"a b"}, []byte{0, 255}, netip.MustParseAddr("::1")}
	names := "status, token, placed, lead_time, details, tags, receipt, origin"
	insert := "INSERT INTO purchase (customer_id, " + names + ") VALUES (1, $1, $2, $3, $4, $5, $6, $7, $8) RETURNING " + names
	rows := must(open(t).Query(ctx, insert, p.Status, p.Token, p.Placed, p.LeadTime, p.Details, p.Tags, p.Receipt, p.Origin))
	same(t, must(pgx.CollectOneRow(rows, pgx.RowToStructByName[purchase])), p)
}

func TestAnEnumArrayIsLoadedFromTheCatalog(t *testing.T) {
	conn := must(pgx.Connect(ctx, os.Getenv("DATABASE_URL")))
	defer conn.Close(ctx)
	for _, name := range []string{"status", "_status"} {
		conn.TypeMap().RegisterType(must(conn.LoadType(ctx, name)))
	}
	var sorted []string
	row := conn.QueryRow(ctx, "SELECT array_agg(s ORDER BY s) FROM unnest($1::status[]) s", []string{"sent", "new"})
	same(t, row.Scan(&sorted), nil)
	same(t, sorted, []string{"new", "sent"})
}

func TestConcurrentBatchesAreEachATransaction(t *testing.T) {
	pool := open(t)
	transfer := func(amount float64) error {
		var batch pgx.Batch
		batch.Queue("UPDATE customer SET balance = balance + $1 WHERE id = 2", amount)
		batch.Queue("UPDATE customer SET balance = balance - $1 WHERE id = 1", amount)
		return pool.SendBatch(ctx, &batch).Close()
	}
	var running sync.WaitGroup
	for i := 0; i < 100; i++ {
		running.Add(1)
		go func() { defer running.Done(); same(t, transfer(0.25), nil) }()
	}
	running.Wait()
	var refusal *pgconn.PgError
	same(t, errors.As(transfer(1000), &refusal), true)
	same(t, refusal.ConstraintName, "customer_balance_check")
	same(t, column[float64](pool, "SELECT balance FROM customer ORDER BY id"), []float64{75, 125})
}

func TestCopyFrom(t *testing.T) {
	pool := open(t)
	rows := pgx.CopyFromSlice(2000, func(i int) ([]any, error) { return []any{1000 + i, 2, "sent"}, nil })
	same(t, must(pool.CopyFrom(ctx, pgx.Identifier{"purchase"}, []string{"id", "customer_id", "status"}, rows)), int64(2000))
	count := "SELECT count(*) FROM purchase WHERE status = $1"
	same(t, column[int](pool, count, "sent"), []int{2000})
	same(t, column[int](pool, count, pgx.QueryExecModeSimpleProtocol, "sent"), []int{2000})
}
