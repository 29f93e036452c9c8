// Vendure as `@vendure/create` configures it, with a catalogue at the prices that its parent sends.
process.env.VENDURE_DISABLE_TELEMETRY = 'true';
const { writeFileSync } = require('node:fs');
const vendure = require('@vendure/core');
const { populate } = require('@vendure/core/cli');

// With fewer connections than requests it can hang, on PostgreSQL too: transactions that hold them all
// await the refresh of a cache, which needs one more. The rest are for its job queue and such refreshes.
const poolSize = Number(process.argv[2]) + 8;

const config = {
  apiOptions: { hostname: '127.0.0.1', port: 0 },
  authOptions: { tokenMethod: 'bearer', cookieOptions: { secret: 'unused' } },
  dbConnectionOptions: { type: 'postgres', url: process.env.DATABASE_URL, synchronize: true, poolSize },
  paymentOptions: { paymentMethodHandlers: [vendure.dummyPaymentHandler] },
  logger: new vendure.DefaultLogger({ level: vendure.LogLevel.Warn }),
  plugins: [vendure.DefaultJobQueuePlugin.init({}), vendure.DefaultSearchPlugin.init({})],
};

const settings = {
  defaultLanguage: 'en',
  defaultZone: 'Europe',
  countries: [{ name: 'United Kingdom', code: 'GB', zone: 'Europe' }],
  taxRates: [{ name: 'Standard Tax', percentage: 20 }],
  shippingMethods: [{ name: 'Standard Shipping', price: 500 }],
  paymentMethods: [
    {
      name: 'Card',
      handler: { code: 'dummy-payment-handler', arguments: [{ name: 'automaticSettle', value: 'true' }] },
    },
  ],
  collections: [],
};

async function serve(prices) {
  const heading =
    'name,slug,description,assets,facets,optionGroups,optionValues,sku,price,taxCategory,' +
    'stockOnHand,trackInventory,variantAssets,variantFacets';
  const row = (cents, n) => `Product ${n},product-${n},,,,,,${n},${cents / 100},standard,1000000,true,,`;
  const catalogue = `${__dirname}/catalogue-${process.pid}.csv`;
  writeFileSync(catalogue, [heading, ...prices.map(row)].join('\n'));
  const app = await populate(() => vendure.bootstrap(config), settings, catalogue);
  process.send(app.getHttpServer().address().port);
}

process.once('message', serve).once('disconnect', () => process.exit());
