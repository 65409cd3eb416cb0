// The client of bench/topic-churn.
//   make URL FIRST END RATE   makes those topics, and times publishes to idle ones meanwhile
//   check URL END             waits until the replica knows a sample of them

import { setTimeout as sleep } from 'node:timers/promises';

const ARRAY = 1000;
const [command, url, ...numbers] = process.argv.slice(2);
const [first = 0, end = 0, rate = 0] = numbers.map(Number);
const topic = (number) => `lisbon/session/${number}`;

/** Sends it until all of it is stored. The numbers that it names make that safe. */
async function store(events) {
  const body = JSON.stringify(events.map((event) => ({ ...event, data: 1 })));
  for (let isRetry = false; ; isRetry = true) {
    const reply = await fetch(`${url}/v1/publish`, { method: 'POST', body });
    const text = await reply.text();
    if (!isRetry && text.includes('wrong_seq'))
      throw new Error(`a number is wrong: ${text.slice(0, 200)}`);
    if (!/overloaded|unreachable|unknown|not_ready/.test(text)) return;
    await sleep(100);
  }
}

async function make() {
  const began = performance.now();
  const delays = [];
  let next = first;
  const makers = Array.from({ length: 8 }, async () => {
    while (next < end) {
      const from = next;
      next += ARRAY;
      await sleep(Math.max(0, began + ((from - first) / rate) * 1000 - performance.now()));
      await store(Array.from({ length: ARRAY }, (_, i) => ({ topic: topic(from + i), seq: 1 })));
    }
  });
  // Each is used once, and is odd, which leaves the even ones for the check.
  for (let idle = 1; idle < first && next < end; idle += 2 * Math.ceil(first / 10_000)) {
    const sent = performance.now();
    await store([{ topic: topic(idle), seq: 2 }]);
    delays.push(performance.now() - sent);
    await sleep(5);
  }
  await Promise.all(makers);
  console.log(
    `${end} topics, ${Math.round(((end - first) / (performance.now() - began)) * 1000)} new a second`,
  );
  delays.sort((a, b) => a - b);
  const at = (share) => delays[Math.floor(delays.length * share)]?.toFixed(1);
  if (delays.length > 0)
    console.log(`  ${delays.length} publishes to idle ones: p50 ${at(0.5)}, p99 ${at(0.99)} ms`);
}

async function check(topics) {
  for (let number = 0; number < topics; ) {
    const reply = await fetch(`${url}/v1/history?topic=${topic(number)}`).catch(() => undefined);
    const page = await reply?.json();
    if ((page?.lag_ms ?? Infinity) > 1000) await sleep(200);
    else if (page.head === 1) number += 2 * Math.ceil(topics / 1000);
    else throw new Error(`${topic(number)} is at ${page.head}`);
  }
}

await (command === 'make' ? make() : check(first));
