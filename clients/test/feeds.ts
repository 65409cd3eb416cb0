import { until } from './cluster.ts';

/** Repeats a switch until it is whole, and gives the cursor of a feed that is on. */
export async function turnFeed(addresses: string[], feed: string, on: boolean, token = '') {
  let [cursor, tries] = ['', 0];
  await until(`${feed} is switched`, async () => {
    const response = await fetch(`${addresses[tries++ % addresses.length]}/v1/feeds`, {
      method: 'POST',
      headers: { authorization: `Bearer ${token}` },
      body: JSON.stringify({ feed, on }),
    });
    const answer = await response.json();
    if (![200, 424, 429, 503].includes(response.status)) throw new Error(answer.message);
    cursor = answer.cursor;
    return response.ok;
  });
  return cursor;
}
