// Checks the gateway with Google's Node client. GatewayTest runs it.
'use strict';

const assert = require('node:assert/strict');
const {after, before, test} = require('node:test');
const {connectToGateway} = require('../../../../../examples/node/connect');

const INVALID_ARGUMENT = 3;
const NOT_FOUND = 5;
const instance = connectToGateway();
const table = instance.table('node-checks');
const readKeys = async options => (await table.getRows(options))[0].map(row => row.id);

before(async () => {
  await table.create({splits: [Buffer.from('m')]});
  await table.createFamily('f', {rule: {versions: 2}});
  await table.insert(['a', 'b', 'm', 'n1', 'n2', 'z'].map(key => ({key, data: {f: {q: key}}})));
});

after(() => instance.bigtable.close());

test('reads keys, ranges and limits', async () => {
  assert.deepEqual(await readKeys({keys: ['z', 'a', 'absent']}), ['a', 'z']);
  assert.deepEqual(await readKeys({start: 'b', end: 'n1'}), ['b', 'm', 'n1']);
  assert.deepEqual(await readKeys({prefixes: ['n', 'a'], limit: 2}), ['a', 'n1']);
});

test('queries the latest row and the row count of each series', async () => {
  const runQuery = async query => {
    const [preparedStatement] = await instance.prepareStatement(query);
    const [rows] = await instance.executeQuery({preparedStatement});
    return rows.map(row => `${row.get(0)}=${row.get(1)}`);
  };
  const source = "FROM `node-checks` WHERE _key >= 'm' AND _key < 'o'";
  const rowNumber = 'ROW_NUMBER() OVER (PARTITION BY SUBSTR(_key, 1, 1) ORDER BY _key DESC)';
  const latestRows = await runQuery(`SELECT _key, f['q'] ${source} QUALIFY ${rowNumber} = 1`);
  assert.deepEqual(latestRows, ['n2=n2', 'm=m']);
  const counts = await runQuery(`SELECT SUBSTR(_key, 1, 1), COUNT(*) ${source} GROUP BY 1`);
  assert.deepEqual(counts, ['m=1', 'n=2']);
});

test('receives labels and duplicates', async () => {
  const filter = {interleave: [[{label: 'first'}], [{value: {strip: true}}, {label: 'second'}]]};
  const [row] = await table.row('a').get({filter});
  assert.deepEqual(
    row.data.f.q.map(cell => [String(cell.value), cell.labels]),
    [
      ['a', ['first']],
      ['', ['second']],
    ],
  );
});

test('reassembles a value of several chunks', async () => {
  const value = Buffer.alloc(5 << 20, 'abcdefg');
  await table.row('x').save({f: {large: value, small: 'after'}});
  const [row] = await table.row('x').get({decode: false});
  assert.ok(value.equals(row.data.f.large[0].value));
  assert.equal(String(row.data.f.small[0].value), 'after');
});

test('decodes text whose characters span the chunk size', async () => {
  for (const text of ['€'.repeat(800_000), 'a' + '😀'.repeat(600_000)]) {
    await table.row('x').save({f: {text}});
    const [row] = await table.row('x').get(['f:text']);
    assert.ok(row.f.text[0].value === text, 'the decoded text differs from the written text');
  }
});

test('increments and mutates conditionally', async () => {
  const row = table.row('counter');
  await row.increment('f:count', 5);
  assert.equal((await row.increment('f:count', -2))[0], 3);
  const [isMatched] = await row.filter([{column: 'count'}], {onMatch: [{method: 'delete'}]});
  assert.equal(isMatched, true);
  assert.equal((await row.exists())[0], false);
});

test('reports the failed entry of a batch', async () => {
  const entries = [
    {key: 'valid', data: {f: {q: 'v'}}},
    {key: 'invalid', data: {absent: {q: 'v'}}},
  ];
  await assert.rejects(table.insert(entries), failure => {
    assert.deepEqual(failure.errors.map(error => error.entry.key), ['invalid']);
    return true;
  });
  assert.deepEqual(await readKeys({keys: ['valid', 'invalid']}), ['valid']);
});

test('does not retry an oversized request', async () => {
  const entry = {key: 'oversized', data: {f: {q: Buffer.alloc(70 << 20)}}};
  await assert.rejects(table.insert(entry), failure => {
    assert.equal((failure.errors?.[0] ?? failure).code, INVALID_ARGUMENT);
    return true;
  });
});

test('administers the table', async () => {
  const [samples] = await table.sampleRowKeys();
  assert.deepEqual(samples.map(sample => String(sample.key)), ['m', '']);
  const [token] = await table.generateConsistencyToken();
  assert.equal((await table.checkConsistency(token))[0], true);
  await table.deleteRows('n');
  assert.deepEqual(await readKeys({start: 'm', end: 'o'}), ['m']);
  await table.truncate();
  assert.deepEqual(await readKeys({}), []);
  await table.delete();
  await assert.rejects(table.getRows(), {code: NOT_FOUND});
});
