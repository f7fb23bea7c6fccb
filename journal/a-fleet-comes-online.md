# A fleet comes online
