// Runs the module that `SETUP` names. Its `sell` makes an ID and sends it somewhere.
import { setTimeout as sleep } from "node:timers/promises";

const { sell } = await import(`./${process.env.SETUP}`);
const hasArrived = async (id) => (await fetch(`${process.env.COLLECTOR}/count/${id}`)).json();

export async function handler(event, context) {
  const id = await sell();
  // A timer has to send it before the invoke ends.
  while (event.is_collected && !(await hasArrived(id))) await sleep(50);
  await sleep(200);
  const sandbox = process.env.LANTERNFISH_PRIMING ?? context.logStreamName;
  return { id, sandbox, kind: process.env.AWS_LAMBDA_INITIALIZATION_TYPE };
}
