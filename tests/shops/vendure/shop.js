// Guests check out through Vendure's shop API. Nothing is tried twice. See ../README.md.
const { fork } = require('node:child_process');
const { once } = require('node:events');
const { Client } = require('pg');

const [shoppers, checkouts] = process.argv.slice(2).map(Number);
const PRICES = Array.from({ length: 50 }, (_, n) => 1000 + 100 * n);
const SHIPPING = 500;

// The same baskets on every run: one to three products, by Zipf's law, in no particular order.
let seed = 1;
const random = () => (seed = (seed * 48271) % 2147483647) / 2147483647;
const product = () => Math.floor((PRICES.length + 1) ** random()) - 1;
const lines = () => Array.from({ length: 1 + Math.floor(random() * 3) }, () => [product(), 1 + Math.floor(random() * 3)]);
const baskets = Array.from({ length: checkouts }, () => [...new Map(lines())]);

async function checkOut(port, variants, number) {
  const headers = { 'content-type': 'application/json' };
  const ask = async (query) => {
    const request = { method: 'POST', headers, body: JSON.stringify({ query }), signal: AbortSignal.timeout(120_000) };
    const response = await fetch(`http://127.0.0.1:${port}/shop-api`, request);
    const token = response.headers.get('vendure-auth-token');
    if (token) headers.authorization = `Bearer ${token}`;
    const { data, errors } = await response.json();
    const answer = errors ? errors[0] : Object.values(data)[0];
    if (answer.message) throw new Error(`${query.match(/\w+(?=[( ].*\{)(?<!mutation)/)}: ${answer.message}`);
    return answer;
  };
  const change = (call) => ask(`mutation { ${call} { ... on Order { id state } ... on ErrorResult { message } } }`);
  for (const [product, quantity] of baskets[number]) {
    await change(`addItemToOrder(productVariantId: ${variants[product]}, quantity: ${quantity})`);
  }
  await change(`setCustomerForOrder(input: { emailAddress: "guest${number}@example.com", firstName: "A", lastName: "Guest" })`);
  await change('setOrderShippingAddress(input: { streetLine1: "1 High Street", city: "York", countryCode: "GB" })');
  const [method] = await ask('{ eligibleShippingMethods { id } }');
  await change(`setOrderShippingMethod(shippingMethodId: [${method.id}])`);
  await change('transitionOrderToState(state: "ArrangingPayment")');
  const order = await change('addPaymentToOrder(input: { method: "card", metadata: {} })');
  if (order.state !== 'PaymentSettled') throw new Error(`the order is left in ${order.state}`);
  return Number(order.id);
}

// `placed` has the basket of each order that its shopper saw placed.
async function audit(database, placed) {
  const rows = async (query) => (await database.query({ text: query, rowMode: 'array' })).rows;
  const total = (basket) => basket.reduce((sum, [product, quantity]) => sum + PRICES[product] * 1.2 * quantity, SHIPPING);
  const orders = await rows(`SELECT o.id, "subTotalWithTax" + "shippingWithTax", amount
    FROM "order" o LEFT JOIN payment ON "orderId" = o.id WHERE "orderPlacedAt" IS NOT NULL`);
  const isRight = ([id, due, paid]) => placed.has(id) && due === Math.round(total(placed.get(id))) && paid === due;
  const sold = PRICES.map(() => 0);
  for (const [product, quantity] of [...placed.values()].flat()) sold[product] += quantity;
  const stock = await rows('SELECT sku, "stockAllocated" FROM stock_level JOIN product_variant v ON v.id = "productVariantId"');
  return {
    wrong_orders: Math.max(orders.length, placed.size) - orders.filter(isRight).length,
    wrong_stock: stock.reduce((sum, [sku, allocated]) => sum + Math.abs(sold[sku] - allocated), 0),
  };
}

async function main() {
  const server = fork(`${__dirname}/server.js`, [shoppers], { stdio: ['ignore', 2, 2, 'ipc'] });
  server.once('exit', () => process.exit(1)).send(PRICES);
  const [port] = await once(server, 'message');
  const database = new Client(process.env.DATABASE_URL);
  await database.connect();
  const variants = (await database.query('SELECT id FROM product_variant ORDER BY sku::int')).rows.map((row) => row.id);

  const [placed, failed, began] = [new Map(), [], performance.now()];
  let next = 0;
  const shop = async () => {
    for (let number; (number = next++) < checkouts; ) {
      await checkOut(port, variants, number).then(
        (order) => placed.set(order, baskets[number]),
        (error) => failed.push(number) && console.error(`checkout ${number} failed: ${error.message}`),
      );
    }
  };
  await Promise.all(Array.from({ length: shoppers }, shop));
  const seconds = (performance.now() - began) / 1000;
  console.log(JSON.stringify({ failed, seconds, ...(await audit(database, placed)) }));
  process.exit();
}

main();
