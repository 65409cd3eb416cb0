# One malformed entry kept a whole key set from being taken up

**Found by** a model testing tokens, against a key server of its own.

**How it showed.** The set listed a good new key beside `null`, a string, or an RSA key with `"oth": [{}]`. The new key got 401, and the withdrawn one still got 200. The log named a `NullPointerException`.

**Cause.** The library refuses a whole list for one entry that is no object, and throws unchecked exceptions for some malformed fields. Only its checked ones passed a key over.

**Fix.** Each entry is parsed by itself, and any that fails is passed over.

**Cost.** None.

**Test.** `KeyServerTest#passesOverSecretsUnknownKindsAndKeysForEncryption`.
