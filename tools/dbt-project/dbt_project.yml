name: parcels
profile: carpool
