// The Node counterpart of FaultWorkload, with the same table, key layout and output.
'use strict';

const assert = require('node:assert/strict');
const {connectToGateway} = require('../../../../../examples/node/connect');

const prefixes = Array.from({length: 100}, (_, index) => String(index).padStart(2, '0'));
const formatKey = (prefix, round) => `${prefix}#node#${String(round).padStart(6, '0')}`;

async function runRound(table, round) {
  const keys = prefixes.flatMap(prefix => [formatKey(prefix, round), `dropped-node#${prefix}`]);
  await table.insert(keys.map(key => ({key, data: {f: {q: key}}})));
  const [count] = await table.row('counter-node').increment('f:count');
  assert.equal(count, round);
  await table.deleteRows('dropped-node#');
  const keyPattern = new RegExp(`${formatKey('..', round)}|dropped-node.*`);
  const [rows] = await table.getRows({filter: {row: keyPattern}});
  assert.deepEqual(rows.map(row => row.id), prefixes.map(prefix => formatKey(prefix, round)));
}

async function main() {
  const instance = connectToGateway();
  const table = instance.table('faults');
  let roundCount = 0;
  process.stdin.resume();
  while (!process.stdin.readableEnded) {
    await runRound(table, ++roundCount);
    console.log(`round ${roundCount}`);
  }
  const [rows] = await table.getRows({filter: {row: /..#node#.*/}});
  assert.deepEqual(
    rows.map(row => row.data.f.q.map(cell => cell.value)),
    prefixes.flatMap(prefix =>
      Array.from({length: roundCount}, (_, index) => [formatKey(prefix, index + 1)]),
    ),
  );
  await instance.bigtable.close();
}

main();
