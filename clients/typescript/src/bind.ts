/** Lets methods be called through a framework's reactive proxy, which has no private fields. */
export function bind<Name extends string>(
  object: Record<Name, (...values: never[]) => unknown>,
  ...methods: Name[]
): void {
  for (const name of methods) object[name] = object[name].bind(object);
}
