// PostGraphile makes a GraphQL schema of the catalog, and answers a nested query and a mutation.
import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { postgraphile } from 'postgraphile';
import { makePgService } from 'postgraphile/adaptors/pg';
import { grafast } from 'postgraphile/grafast';
import { lexicographicSortSchema, printSchema } from 'postgraphile/graphql';
import { PostGraphileAmberPreset } from 'postgraphile/presets/amber';

const service = makePgService({ connectionString: process.env.DATABASE_URL });
const server = postgraphile({ extends: [PostGraphileAmberPreset], pgServices: [service] });
const { schema, resolvedPreset } = await server.getSchemaResult();
const answers = [printSchema(lexicographicSortSchema(schema))];
for (const source of [
  'mutation { createCustomer(input: { customer: { email: "cy@example.com" } }) { customer { rowId balance } } }',
  'mutation { updateProductByRowId(input: { rowId: 1, productPatch: { net: "3", grams: 7 } }) { product { net packedGrams } } }',
  '{ allCustomers(first: 2) { totalCount nodes { email purchasesByCustomerId { nodes { status } } } } }',
  '{ richerThan(amount: "50") { nodes { email } } }',
]) {
  const { data, errors } = await grafast({ schema, source, resolvedPreset, requestContext: {} });
  assert.equal(errors, undefined);
  answers.push(JSON.stringify(data));
}
writeFileSync(process.env.ANSWERS, answers.join('\n'));
await server.release();
await service.release();
