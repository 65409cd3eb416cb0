import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { Ajv2020 } from 'ajv/dist/2020.js';
import { parse } from 'yaml';
import { ROOT } from '../test/cluster.ts';

export const readApiFile = (name: string, reviver = (_: unknown, value: unknown) => value) =>
  parse(readFileSync(join(ROOT, 'api', name), 'utf8'), reviver);

/** Clients must accept fields that they do not know, but the files must list all that are sent. */
const closed = (_: unknown, value: unknown) =>
  value instanceof Object && 'properties' in value
    ? { ...value, additionalProperties: false }
    : value;

const OPENAPI = readApiFile('openapi.yaml');
const ASYNCAPI = readApiFile('asyncapi.yaml');
const newAjv = (coerceTypes: false | 'array') =>
  new Ajv2020({ allowUnionTypes: true, validateFormats: false, coerceTypes }).addSchema(
    readApiFile('schemas.yaml', closed),
    'schemas.yaml',
  );
const [JSON_AJV, QUERY_AJV] = [newAjv(false), newAjv('array')];

const nameIn = ({ $ref }: { $ref: string }) => $ref.slice($ref.lastIndexOf('/') + 1);
const component = (kind: string, given?: { $ref: string }) =>
  given?.$ref ? OPENAPI.components[kind][nameIn(given)] : given;

export interface Exchange {
  method: string;
  url: URL;
  status: number;
  type?: string;
  request?: string;
  response?: string;
}

/** Compares traffic with `api/openapi.yaml` and `api/asyncapi.yaml`. */
export class ApiCheck {
  readonly mismatches = new Set<string>();
  /** What the files describe, and no traffic has shown. */
  readonly unseen = new Set<string>([
    ...Object.keys(OPENAPI.paths),
    ...Object.keys(ASYNCAPI.operations).flatMap((id) => typesOf(id).map((type) => `${id} ${type}`)),
  ]);

  exchange({ method, url, status, type, request, response }: Exchange): void {
    const what = `${method} ${url.pathname} ${status}`;
    const operation = OPENAPI.paths[url.pathname]?.[method.toLowerCase()];
    const responses = operation?.responses ?? { '4XX': OPENAPI.components.responses.Refused };
    const answer = component('responses', responses[status] ?? responses[`${`${status}`[0]}XX`]);
    if (!answer || (type && !answer.content?.[type])) this.mismatches.add(`${what} ${type}`);
    else if (response) this.#check(what, answer.content[`${type}`].schema, JSON.parse(response));
    if (status >= 400 && status !== 424) return; // A test may have sent nonsense on purpose.
    this.unseen.delete(url.pathname);
    const body = operation?.requestBody?.content['application/json'].schema;
    if (request) this.#check(what, body, JSON.parse(request));
    const parameters = operation?.parameters?.map((one: never) => component('parameters', one));
    for (const [name, value] of url.searchParams) {
      if (name === OPENAPI.components.securitySchemes.tokenInUrl.name) continue;
      const parameter = parameters?.find((one: { name: string }) => one.name === name);
      this.#check(`${what} ?${name}`, parameter?.schema, value, QUERY_AJV);
    }
  }

  frame(operation: 'takeRequests' | 'sendOnSocket' | 'sendOnStream', text: string): void {
    const frame = JSON.parse(text);
    const message =
      typesOf(operation).includes(frame.type) && ASYNCAPI.components.messages[frame.type];
    this.unseen.delete(`${operation} ${frame.type}`);
    this.#check(operation, message.payload, frame);
    if (frame.type === 'event' && frame.topic.includes('*')) {
      this.#check(operation, { $ref: 'schemas.yaml#/$defs/FeedData' }, frame.data);
    }
  }

  #check(what: string, schema: object | undefined, value: unknown, ajv = JSON_AJV): void {
    if (ajv.validate(schema ?? false, value)) return;
    this.mismatches.add(`${what}: ${ajv.errorsText()} in ${JSON.stringify(value).slice(0, 300)}`);
  }
}

function typesOf(operation: string): string[] {
  return ASYNCAPI.operations[operation].messages.map(nameIn);
}
