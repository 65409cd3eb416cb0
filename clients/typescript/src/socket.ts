/** The part of the standard `WebSocket` that the client uses. The `ws` package has it too. */
export type SocketClass = new (url: string) => Socket;

export interface Socket {
  send(text: string): void;
  close(code?: number): void;
  addEventListener(type: 'open', listener: () => void): void;
  addEventListener(type: 'error', listener: (event: object) => void): void;
  addEventListener(type: 'message', listener: (event: { data: unknown }) => void): void;
  addEventListener(
    type: 'close',
    listener: (event: { code: number; reason?: string }) => void,
  ): void;
}

/** The replica then knows that the client will not return, and takes it off rosters at once. */
export const CLOSE_FOR_GOOD = 1000;
export const CLOSE_PROTOCOL_ERROR = 1002;
export const CLOSE_BAD_DATA = 1007;
export const CLOSE_TOO_LARGE = 1009;
export const CLOSE_RESTARTING = 1012;
export const CLOSE_BUSY = 1013;
export const CLOSE_UNAUTHORIZED = 4401;
/** Every `unsubscribe` is answered, and no subscription can have this name. */
export const NO_TOPIC = '';
