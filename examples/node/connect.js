'use strict';

const {Bigtable} = require('@google-cloud/bigtable');
const {PassThroughClient} = require('google-gax').googleAuthLibrary;

/** Returns a Bigtable instance that contacts only the gateway at BIGTABLE_EMULATOR_HOST. */
function connectToGateway() {
  if (!process.env.BIGTABLE_EMULATOR_HOST) {
    throw new Error('BIGTABLE_EMULATOR_HOST is not set, expected the HOST:PORT of a gateway');
  }
  // Without the last two options, the client looks for Google credentials and exports metrics.
  const bigtable = new Bigtable({
    projectId: 'p',
    metricsEnabled: false,
    authClient: new PassThroughClient(),
  });
  return bigtable.instance('i');
}

module.exports = {connectToGateway};
