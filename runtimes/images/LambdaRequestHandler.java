package com.amazonaws.services.lambda.runtime.api.client;

import com.amazonaws.services.lambda.runtime.api.client.runtimeapi.dto.InvocationRequest;
import java.io.ByteArrayOutputStream;

/** Only the nested class goes into the image, in place of the one in AWS's runtime interface client. */
public interface LambdaRequestHandler {
    ByteArrayOutputStream call(InvocationRequest request);

    /**
     * The client makes one of these for a handler that it can't load. AWS's fails every invoke, after an init that
     * succeeds. This one fails the init, so that such a version is neither deployed nor called ready.
     */
    class UserFaultHandler implements LambdaRequestHandler {
        public UserFaultHandler(UserFault fault) {
            throw fault;
        }

        @Override
        public ByteArrayOutputStream call(InvocationRequest request) {
            throw new IllegalStateException("there is no instance");
        }
    }
}
