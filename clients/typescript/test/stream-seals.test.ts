import { equal } from 'node:assert/strict';
import { test } from 'node:test';
import { Reading } from '../src/streams/reading.ts';
import { StreamSeals } from '../src/streams/seals.ts';

const READINGS = [new Reading({ type: 'subscribe', topic: 'lisbon/board' })];

function holding(list: string): StreamSeals {
  const seals = new StreamSeals();
  seals.hold(list);
  return seals;
}

test('a stream shows only the seals of its own homes', () => {
  equal(holding('sydney:A,lisbon:B').show('q', READINGS).query, 'q&seal=lisbon:B');
});

test("one stream's new seal does not replace one that another stream has brought since", () => {
  const seals = holding('lisbon:A');
  const [one, other] = [seals.show('q', READINGS), seals.show('q', READINGS)];

  equal(one.tryTake('lisbon', 'lisbon:B'), true);
  equal(other.tryTake('lisbon', 'lisbon:C'), false);
  equal(one.tryTake('lisbon', 'lisbon:D'), true);

  equal(seals.show('q', READINGS).query, 'q&seal=lisbon:D');
});

test('nor one that did not fit into its URL', () => {
  const stream = holding(`lisbon:${'A'.repeat(1_200)}`).show('q'.repeat(7_000), READINGS);

  equal(stream.query.endsWith('&seal='), true);
  equal(stream.tryTake('lisbon', 'lisbon:B'), false);
});
