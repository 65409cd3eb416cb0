import { range } from '../typescript/test/fakes.ts';

/** `Aa` and `BB` hash alike in Java, and `Aa` and `B@` in parsers that multiply by 33. */
const namesThatHashAlike = (other: string) =>
  range(1_000).map((n) =>
    n.toString(2).padStart(10, '0').replaceAll('0', 'Aa').replaceAll('1', other),
  );

/** Data that a replica accepts, and that some general parser refuses or alters. */
export const ODD_DATA = [
  '{"id":9007199254740993,"price":1.10,"data":"\\u00e9 é 🏮 \\"}"}',
  'null',
  '1e999',
  `[-0,1E-${'9'.repeat(30)},0.${'1'.repeat(5_000)}]`,
  '9'.repeat(5_000),
  '"\\ud83d"',
  '{"half \\ud83d":1,"\\uDE00":{"\\uD83Dx\\ud83d\\n":"\\ude00"},"\\\\ud83d":"\\ud83d\\ude00"}',
  '{"":1,"":2,"__proto__":{},"\\u0000":"\\u0000"}',
  '{"\u2028\u2029\u0085\u007f\ufeff\uffff":"\u2028\u2029\u0085\u007f\ufeff\uffff"}',
  `{"${'x'.repeat(60_000)}":1}`,
  `{${['BB', 'B@'].flatMap(namesThatHashAlike).map((name) => `"${name}":1`)}}`,
  '['.repeat(500) + ']'.repeat(500),
  `${'{"data":'.repeat(500)}1${'}'.repeat(500)}`,
  `"${'x'.repeat(262_000)}"`,
];
