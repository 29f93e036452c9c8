// See ../pools/README.md.
import { setTimeout as sleep } from 'node:timers/promises'
import pg from 'pg'

const { DATABASE_URL, PAUSE_MS } = process.env
const pool = new pg.Pool({ connectionString: DATABASE_URL, max: 8 })
// Without these two, a connection that the server closes ends the process.
pool.on('error', () => {})
pool.on('connect', client => client.on('error', () => {}))

async function request(kind, worker) {
  const client = await pool.connect()
  try {
    if (kind > 0) {
      await client.query('BEGIN')
      await client.query(`UPDATE account SET balance = balance ${kind === 1 ? '+' : '-'} 1 WHERE id = $1`, [worker])
      await client.query('COMMIT')
    }
    if (kind !== 1) await client.query('SELECT balance FROM account WHERE id = $1', [worker])
  } finally {
    client.release()
  }
}

async function work(worker) {
  for (;;) {
    await sleep(Math.random() * 2 * PAUSE_MS)
    console.log(await request(Math.floor(Math.random() * 3), worker).then(() => 'ok', error => `error ${error.message}`))
  }
}

await Promise.all([...Array(8).keys()].map(work))
