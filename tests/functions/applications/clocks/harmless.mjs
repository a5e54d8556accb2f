// These read the clock during init, and use it only as a time.
import { Logger } from "@aws-lambda-powertools/logger";
import axios from "axios";
import createApi from "lambda-api";
import "lodash";
import pino from "pino";
import winston from "winston";

const transports = [new winston.transports.Console()];
for (const logger of [new Logger(), pino(), winston.createLogger({ format: winston.format.timestamp(), transports })]) {
  logger.info("loading");
}
createApi();
axios.get("https://prices.example", { adapter: async () => ({ status: 200 }) });

export const draw = () => ({ uuid: crypto.randomUUID() });
