import { until } from './cluster.ts';

/**
 * An answer's status and fields. A `body` makes it a POST, and is sent as it is if it is text. Any
 * busy process may answer `not_ready`, which has no effect, so the request is then repeated.
 */
export async function jsonCall(url: string, token: string, body?: unknown) {
  const request = {
    headers: { authorization: `Bearer ${token}` },
    ...(body !== undefined && {
      method: 'POST',
      body: typeof body === 'string' ? body : JSON.stringify(body),
    }),
  };
  const ask = async () => {
    const response = await fetch(url, request);
    return { status: response.status, ...(await response.json()) };
  };
  let answer: Awaited<ReturnType<typeof ask>>;
  await until(`${url} gets another answer than not_ready`, async () => {
    answer = await ask();
    return answer.error !== 'not_ready';
  });
  return answer;
}
