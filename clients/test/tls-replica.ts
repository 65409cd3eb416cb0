import { execFileSync } from 'node:child_process';
import { randomBytes, X509Certificate } from 'node:crypto';
import { readFileSync, writeFileSync } from 'node:fs';
import { request } from 'node:https';
import { join } from 'node:path';
import type { TestContext } from 'node:test';
import { until } from './cluster.ts';
import { Machines } from './machines.ts';

export const ID = 'lisbon-1';

/** One replica, with a certificate that it has signed itself. */
export async function startWithTls(t: TestContext) {
  const machines = await Machines.create(t, ID);
  const inFolder = (name: string) => join(machines.folder, name);
  const words = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 1 -subj /CN=test
    -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.pem`;
  execFileSync('openssl', words.split(/\s+/), { cwd: machines.folder, stdio: 'ignore' });
  const config = JSON.parse(readFileSync(inFolder('lantern.yaml'), 'utf8'));
  config.client_tls = { cert: 'tls.pem', key: 'tls.key' };
  writeFileSync(inFolder('lantern.yaml'), JSON.stringify(config));
  await machines.start(ID, { env: { LANTERN_FORM: '1' } });

  const ca = readFileSync(inFolder('tls.pem'), 'utf8');
  const address = machines.client(ID).replace('http', 'https');
  const post = (body: string) =>
    new Promise((resolve, reject) => {
      request(`${address}/v1/publish`, { method: 'POST', ca, agent: false })
        .on('response', (response) => resolve(response.resume().statusCode))
        .on('error', reject)
        .end(body);
    });
  const store = (topic: string, json: string) => {
    const body = `{"topic":"${topic}","key":"${randomBytes(8).toString('hex')}","data":${json}}`;
    return until('it is stored', async () => (await post(body)) === 200);
  };
  return { machines, address, store, fingerprint: new X509Certificate(ca).fingerprint256 };
}
