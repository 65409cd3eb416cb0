// The client of bench/publishing/topic-churn.
//   make URL FIRST END RATE   makes those topics
//   idle URL FIRST END        for 10 s, times second publishes to every 1,000th of them
//   check URL FIRST END       waits until the replica knows a sample of the even ones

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
  let next = first;
  const makers = Array.from({ length: 8 }, async () => {
    while (next < end) {
      const from = next;
      next += ARRAY;
      await sleep(Math.max(0, began + ((from - first) / rate) * 1000 - performance.now()));
      await store(Array.from({ length: ARRAY }, (_, i) => ({ topic: topic(from + i), seq: 1 })));
    }
  });
  await Promise.all(makers);
  const perSecond = Math.round(((end - first) / (performance.now() - began)) * 1000);
  console.log(`${end} topics, ${perSecond} new a second`);
}

async function idle() {
  const until = performance.now() + 10_000;
  const delays = [];
  for (let number = first; number < end && performance.now() < until; number += 1000) {
    const sent = performance.now();
    await store([{ topic: topic(number), seq: 2 }]);
    delays.push(performance.now() - sent);
    await sleep(5);
  }
  delays.sort((a, b) => a - b);
  const at = (share) => delays[Math.floor(delays.length * share)].toFixed(1);
  console.log(`  ${delays.length} publishes to idle ones: p50 ${at(0.5)}, p99 ${at(0.99)} ms`);
}

async function check() {
  for (let number = first; number < end; ) {
    const reply = await fetch(`${url}/v1/history?topic=${topic(number)}`).catch(() => undefined);
    const page = await reply?.json();
    if ((page?.lag_ms ?? Infinity) > 1000) await sleep(200);
    else if (page.head === 1) number += 2 * Math.ceil(end / 1000);
    else throw new Error(`${topic(number)} is at ${page.head}`);
  }
}

await { make, idle, check }[command]();
