import type { IncomingHttpHeaders } from 'node:http';
import { gunzipSync } from 'node:zlib';
import { TOKEN } from './tokens.ts';
import { transportTo } from './transport.ts';

export interface Reply {
  /** 0 if none came. */
  status: number;
  headers: IncomingHttpHeaders;
  text: string;
}

export interface Options {
  method?: string;
  isNewConnection?: boolean;
  body?: string | Buffer;
  /** Empty for none. */
  token?: string;
  headers?: Record<string, string>;
}

const GIVE_UP_MS = 12_000;

export function request(port: number, path: string, options: Options = {}): Promise<Reply> {
  const { body, token = TOKEN } = options;
  const headers = { ...(token && { authorization: `Bearer ${token}` }), ...options.headers };
  const { method = body === undefined ? 'GET' : 'POST' } = options;
  const { send, agent: pool, trust } = transportTo(port);
  const agent = options.isNewConnection ? false : pool;
  return new Promise((resolve) => {
    const fail = (error: Error) => resolve({ status: 0, headers: {}, text: error.message });
    const target = { host: '127.0.0.1', port, path, method, headers, agent, timeout: GIVE_UP_MS };
    const call = send({ ...target, ...trust }, (response) => {
      const chunks: Buffer[] = [];
      response.on('data', (chunk) => chunks.push(chunk));
      response.on('error', fail);
      response.on('end', () => {
        const bytes = Buffer.concat(chunks);
        const isZipped = response.headers['content-encoding'] === 'gzip';
        const text = (isZipped ? gunzipSync(bytes) : bytes).toString();
        resolve({ status: response.statusCode ?? 0, headers: response.headers, text });
      });
    });
    call.on('timeout', () => call.destroy(new Error('no answer')));
    call.on('error', fail).end(body);
  });
}
