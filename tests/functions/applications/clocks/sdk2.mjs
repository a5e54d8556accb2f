// Version 2 of the AWS SDK asks whether its credentials have expired. Only its bundle is deployed, which is far smaller.
import S3 from "aws-sdk/clients/s3.js";

new S3();

export const draw = () => ({ uuid: crypto.randomUUID() });
