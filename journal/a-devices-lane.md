# A device's lane
