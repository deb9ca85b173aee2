// Ingests five minutes of a small fleet's readings, and prints a dashboard from them.
'use strict';

const {connectToGateway} = require('./connect');

const VEHICLE_COUNT = 100;
const READINGS_PER_VEHICLE = 60;
const DISPLAYED_VEHICLE_COUNT = 3;
const READING_INTERVAL_MILLIS = 5_000;
const MINUTE_MILLIS = 60_000;
const RETENTION_SECONDS = 100 * 24 * 3600;

const formatVehicle = vehicle => `van-${String(vehicle).padStart(4, '0')}`;
const formatKey = (vehicle, timeMillis) =>
  `${formatVehicle(vehicle)}#${new Date(timeMillis).toISOString()}`;
const getSpeedKmh = row => Number(row.data.reading.speed[0].value);

async function createTableIfAbsent(table) {
  const [isPresent] = await table.exists();
  if (!isPresent) {
    await table.create({families: [{name: 'reading', rule: {age: {seconds: RETENTION_SECONDS}}}]});
  }
}

/** The key and the timestamp come from the event, so a repeated upload replaces itself. */
function createReading(vehicle, timeMillis, speedKmh) {
  const timestamp = new Date(timeMillis);
  const speed = {value: String(speedKmh), timestamp};
  const state = {value: speedKmh > 90 ? 'speeding' : 'normal', timestamp};
  return {key: formatKey(vehicle, timeMillis), data: {reading: {speed, state}}};
}

async function ingestReadings(table, endMillis) {
  for (let age = READINGS_PER_VEHICLE - 1; age >= 0; age--) {
    const timeMillis = endMillis - age * READING_INTERVAL_MILLIS;
    await table.insert(
      Array.from({length: VEHICLE_COUNT}, (_, vehicle) =>
        createReading(vehicle, timeMillis, (40 + 7 * vehicle + 3 * age) % 100),
      ),
    );
  }
  console.log(`ingested ${VEHICLE_COUNT * READINGS_PER_VEHICLE} readings`);
}

async function printDashboard(table, endMillis) {
  for (let vehicle = 0; vehicle < DISPLAYED_VEHICLE_COUNT; vehicle++) {
    const [lastMinute] = await table.getRows({
      start: formatKey(vehicle, endMillis - MINUTE_MILLIS + 1),
      end: formatKey(vehicle, endMillis),
    });
    // The region servers evaluate the filter, so only the matching rows are transferred.
    const [speeding] = await table.getRows({
      prefix: `${formatVehicle(vehicle)}#`,
      filter: [{column: 'state'}, {value: 'speeding'}],
    });
    const speeds = lastMinute.map(getSpeedKmh);
    const meanSpeed = speeds.reduce((sum, speed) => sum + speed) / speeds.length;
    console.log(
      `${formatVehicle(vehicle)}: now ${speeds.at(-1)} km/h, ` +
        `last minute ${meanSpeed.toFixed(1)} km/h, ${speeding.length} speeding readings`,
    );
  }
}

async function main() {
  const instance = connectToGateway();
  const table = instance.table('fleet-node');
  const endMillis = Math.floor(Date.now() / MINUTE_MILLIS) * MINUTE_MILLIS;
  await createTableIfAbsent(table);
  await ingestReadings(table, endMillis);
  await printDashboard(table, endMillis);
  await instance.bigtable.close();
}

main();
