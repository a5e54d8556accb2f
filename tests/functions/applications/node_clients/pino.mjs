import pino from "pino";

const logger = pino(pino.transport({ target: "pino/file" }));

export async function sell() {
  logger.info("sold");
  return crypto.randomUUID();
}
