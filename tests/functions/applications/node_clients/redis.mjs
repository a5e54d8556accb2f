// This client ends the process when its connection closes, unless it has a listener for errors.
import { createClient } from "redis";

const connected = createClient({ socket: { host: process.env.SERVICES } }).connect();

export async function sell() {
  const id = crypto.randomUUID();
  await (await connected).incr(id);
  return id;
}
